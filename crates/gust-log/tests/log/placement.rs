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

fn create_limited_key(index: u64, capacity_mbit: u32, has_storage: bool) -> RankKey {
    let (key, relay) = create_relay(
        &derive_key("authority", 0),
        index,
        &format!("d{}", index % 9),
        100,
    );
    let fields = AddedFields::default().with_field(&AdvertisedLimits {
        capacity_mbit,
        has_storage,
    });
    RankKey::from(&Signed::sign_with_fields(
        relay.content().clone(),
        fields,
        &key,
    ))
}

#[test]
fn advertised_capacity_lowers_a_rank_and_never_raises_it() {
    assert_eq!(
        create_limited_key(0, u32::MAX, true),
        create_limited_key(0, 100, true)
    );
    let relays = Vec::from_iter(
        (0..200).map(|index| create_limited_key(index, [100, 10][index as usize % 2], true)),
    );
    let homes = generate_channels(1000)
        .flat_map(|channel| compute_rank_order(channel, &relays, HOME_COUNT));
    let limited_count = homes.filter(|index| index % 2 == 1).count();
    assert!(
        (400..550).contains(&limited_count),
        "{limited_count} of 5,000"
    );
}

#[test]
fn relays_without_storage_rank_last_for_storage_and_stay_in_the_tiers() {
    for storing_count in [3, 12, 150] {
        let relays = Vec::from_iter(
            (0..300).map(|index| create_limited_key(index, 100, index < storing_count as u64)),
        );
        let mut tier_indices = BTreeSet::new();
        for channel in generate_channels(20) {
            let order = compute_storage_order(channel, &relays, usize::MAX);
            assert!(
                order.len() == 300
                    && order[..storing_count]
                        .iter()
                        .all(|&index| index < storing_count)
            );
            assert_eq!(compute_storage_order(channel, &relays, 20), order[..20]);
            let ranks = compute_rank_order(channel, &relays, 25);
            assert_eq!(ranks[..HOME_COUNT], order[..HOME_COUNT]);
            tier_indices.extend(ranks[HOME_COUNT..].iter().copied());
            // A cached order must notice any relay that changes it.
            let bound = OrderBound::new(channel, &relays, &ranks, HOME_COUNT);
            for index in 300..310 {
                let extended = [&relays[..], &[create_limited_key(index, 100, true)]].concat();
                assert!(
                    bound.is_affected_by(&extended[300])
                        || compute_rank_order(channel, &extended, 25) == ranks
                );
            }
        }
        assert!(tier_indices.range(storing_count..).count() > 50);
    }
}
