use std::collections::BTreeSet;

use gust_log::fixtures::{create_relay, derive_key};
use gust_log::*;

fn create_rank_keys(relays: impl Iterator<Item = (String, u32)>) -> Vec<RankKey> {
    let authority = derive_key("authority", 0);
    (0..)
        .zip(relays)
        .map(|(index, (domain, weight))| {
            create_relay(&authority, index, &domain, weight)
                .1
                .certificate
                .content()
                .into()
        })
        .collect()
}

fn generate_channels(count: u32) -> impl Iterator<Item = ChannelId> {
    (0..count).map(|index| ChannelId(Hash::compute(&index.to_le_bytes()).0))
}

#[test]
fn homes_and_substitutes_span_three_very_unequal_domains() {
    let get_domain = |index: usize| (index / 4).min(2);
    let relays = create_rank_keys((0..200).map(|index| (get_domain(index).to_string(), 100)));
    for channel in generate_channels(100) {
        let order = compute_storage_order(channel, &relays, 10);
        assert_eq!(
            order[..HOME_COUNT],
            compute_rank_order(channel, &relays, HOME_COUNT)
        );
        for group in order.chunks(HOME_COUNT) {
            assert_eq!(
                group
                    .iter()
                    .map(|&index| get_domain(index))
                    .collect::<BTreeSet<_>>()
                    .len(),
                3
            );
        }
    }
}

#[test]
fn a_shorter_rank_order_is_a_prefix_of_the_full_permutation() {
    let relays = create_rank_keys((0..50).map(|_| ("one".to_owned(), 100)));
    for channel in generate_channels(20) {
        let full_order = compute_rank_order(channel, &relays, 999);
        assert_eq!(full_order.iter().collect::<BTreeSet<_>>().len(), 50);
        for count in [0, 3, 5, 20, 50] {
            assert_eq!(
                compute_rank_order(channel, &relays, count),
                full_order[..count]
            );
        }
    }
}

#[test]
fn homes_follow_weights_up_to_the_cap() {
    let relays =
        create_rank_keys((0..300).map(|index| (index.to_string(), [100, 1000, 10_000][index % 3])));
    let mut home_counts = [0.0_f64; 3];
    for index in
        generate_channels(4000).flat_map(|channel| compute_rank_order(channel, &relays, HOME_COUNT))
    {
        home_counts[index % 3] += 1.0;
    }
    assert!(
        (home_counts[1] / home_counts[0] - 10.0).abs() < 1.0,
        "{home_counts:?}"
    );
    assert!(
        (home_counts[2] / home_counts[1] - 1.0).abs() < 0.05,
        "{home_counts:?}"
    );
}

#[test]
fn short_orders_match_full_ones_when_one_domain_holds_nearly_every_relay() {
    for large_domain_size in [0, 300, 3000] {
        let relays = create_rank_keys((0..large_domain_size + 150).map(|index: u32| {
            (
                index.saturating_sub(large_domain_size).to_string(),
                100 + index % 7 * 200,
            )
        }));
        for channel in generate_channels(10) {
            for compute_order in [compute_rank_order, compute_storage_order] {
                let full_order = compute_order(channel, &relays, usize::MAX);
                for count in [1, 5, 23, 105] {
                    assert_eq!(compute_order(channel, &relays, count), full_order[..count]);
                }
            }
        }
    }
}
