//! Which rendition plays, and how play moves to another at one of that rendition's keyframes.

use std::sync::Arc;

use gust_log::{Hash, MAX_INIT_LENGTH, Manifest, Part, Payload, RenditionSet, SignedHeader};
use gust_wire::Instant;

use crate::{PlayedRendition, RenditionChoice};

/// The rendition that a join asks for before it knows the manifest. In a usual ladder it is a low one,
/// and a part without it still carries the manifest.
const JOIN_INDEX: usize = 2;

/// Codec inits that are remembered. A part whose manifest is forgotten becomes a gap.
const MAX_INIT_COUNT: usize = 4;

/// The hash of a codec init, and the manifest if it is one.
type Init = (Option<Hash>, Option<Arc<Manifest>>);

#[derive(Debug)]
pub(super) struct Renditions {
    choice: RenditionChoice,
    /// The codec init at the play position.
    init: Option<Init>,
    /// Those of the recent parts, the newest last. A part ahead of the play position may have another.
    known_inits: Vec<Init>,
    /// The `init_hash` of the last part with media that was offered for release.
    released_hash: Option<Option<Hash>>,
    index: usize,
    switch: Option<Switch>,
    /// Play has changed rendition, and has yet to reach a keyframe of the new one.
    needs_keyframe: bool,
    /// The missing and held parts must be requested again.
    needs_refetch: bool,
    /// Audio alone plays because it was chosen by name, so an automatic choice starts with video again.
    is_audio_named: bool,
}

/// A change of rendition that waits for a keyframe.
#[derive(Clone, Copy, Debug)]
struct Switch {
    index: usize,
    /// Both renditions are downloaded meanwhile, and play stays until this time. Otherwise the
    /// keyframe's part is requested again.
    overlaps_until: Option<Instant>,
}

impl Renditions {
    pub fn new(choice: RenditionChoice, is_rewind: bool) -> Self {
        Self {
            index: match choice {
                RenditionChoice::Highest
                | RenditionChoice::All
                | RenditionChoice::AutoWithLower => 0,
                RenditionChoice::Auto | RenditionChoice::AutoBelow(_) if is_rewind => 0,
                _ => JOIN_INDEX,
            },
            choice,
            init: None,
            known_inits: Vec::new(),
            released_hash: None,
            switch: None,
            needs_keyframe: false,
            needs_refetch: false,
            is_audio_named: false,
        }
    }

    pub fn manifest(&self) -> Option<&Arc<Manifest>> {
        self.init.as_ref()?.1.as_ref()
    }

    pub fn index(&self) -> usize {
        self.index
    }

    /// Returns the rendition that play is about to change to.
    pub fn next_index(&self) -> Option<usize> {
        Some(self.switch?.index)
    }

    pub fn is_auto(&self) -> bool {
        matches!(
            self.choice,
            RenditionChoice::Auto | RenditionChoice::AutoBelow(_) | RenditionChoice::AutoWithLower
        ) && self.manifest().is_some()
    }

    /// Returns the highest rendition that the choice allows.
    pub fn get_highest_index(&self) -> usize {
        (self
            .manifest()
            .and_then(|manifest| self.choice.find_index(manifest)))
        .unwrap_or(0)
    }

    /// Returns the lowest rendition that the adaptation may choose.
    pub fn get_lowest_index(&self) -> usize {
        self.manifest().map_or(0, |manifest| match self.choice {
            RenditionChoice::AutoWithLower => manifest.find_lowest_video(),
            _ => manifest.renditions.len().saturating_sub(1),
        })
    }

    /// Returns the renditions that a part must carry while rendition `index` plays.
    pub fn get_required_set(&self, index: usize) -> RenditionSet {
        match self.choice {
            RenditionChoice::All => RenditionSet::ALL,
            RenditionChoice::AutoWithLower => RenditionSet::EMPTY.fill_beyond(index),
            _ => RenditionSet::from_index(index),
        }
    }

    fn requires_all(&self) -> bool {
        self.get_required_set(self.index) == RenditionSet::ALL
    }

    /// Returns whether the stream is known to lack the rendition that was chosen by name.
    pub fn lacks_choice(&self) -> bool {
        matches!(&self.choice, RenditionChoice::Name(name)
            if self.init.is_some() && self.manifest().and_then(|manifest| manifest.find_index(name)).is_none())
    }

    /// Returns what relays should send, or `None` if the stream has one rendition.
    pub fn get_selection(&self) -> Option<RenditionSet> {
        let overlap = self.switch.filter(|_| self.is_overlapping());
        let selection = self
            .get_required_set(self.index)
            .union(self.get_required_set(overlap.map_or(self.index, |switch| switch.index)));
        match &self.init {
            Some((_, None)) => None,
            _ => Some(selection),
        }
    }

    /// Returns what the archive should send.
    pub fn get_saved_selection(&self) -> RenditionSet {
        self.get_selection().unwrap_or(RenditionSet::ALL)
    }

    /// Returns whether `part` has the rendition that plays.
    pub fn is_playable(&self, part: &Part) -> bool {
        part.renditions()
            .is_superset(self.get_required_set(self.index))
    }

    pub fn set_choice(&mut self, choice: RenditionChoice) {
        self.is_audio_named |= matches!(self.choice, RenditionChoice::Name(_));
        self.choice = choice;
        self.cancel_switch();
    }

    /// Reads the codec init that `part` carries, and adopts its init if it `is_next` to play.
    pub fn observe_part(&mut self, part: &Part, is_next: bool) {
        let init_hash = part.header.init_hash;
        if self.has_init(part) {
            return;
        }
        let known = self.known_inits.iter().find(|init| init.0 == init_hash);
        let init = match known {
            Some(init) => init.clone(),
            None if init_hash.is_some() != part.init.is_some() => return,
            None => self.remember_init(part.init.as_ref()),
        };
        if is_next {
            self.adopt_init(init);
        }
    }

    /// Remembers a relay's `init` during a join. It counts only for a part whose header has its hash.
    pub fn offer_init(&mut self, init: &Payload) {
        if self.init.is_none() && init.len() <= MAX_INIT_LENGTH {
            self.remember_init(Some(init));
        }
    }

    fn remember_init(&mut self, init: Option<&Payload>) -> Init {
        let manifest = init.and_then(|init| Manifest::from_init(init).ok()?);
        if self.known_inits.len() == MAX_INIT_COUNT {
            self.known_inits.remove(0);
        }
        self.known_inits.reserve_exact(1);
        let init = (init.map(Payload::hash), manifest.map(Arc::new));
        self.known_inits.push_mut(init).clone()
    }

    /// Returns whether the manifest of `header` is known, and the playing rendition can start there.
    pub fn is_keyframe(&self, header: &SignedHeader) -> bool {
        matches!(&self.init, Some((hash, Some(_))) if *hash == header.init_hash)
            && !self.requires_all()
            && header.is_rendition_keyframe(self.index)
    }

    /// Returns whether `part` has the codec init of the play position.
    pub fn has_init(&self, part: &Part) -> bool {
        (self.init.as_ref()).is_some_and(|(hash, _)| *hash == part.header.init_hash)
    }

    fn adopt_init(&mut self, (init_hash, manifest): Init) {
        let name = self
            .manifest()
            .filter(|_| !self.requires_all())
            .map(|previous| &previous.renditions[self.index].name);
        // Audio alone is a last resort, which only the adaptation chooses.
        let index = manifest.as_ref().map_or(self.index, |manifest| {
            (name.and_then(|name| manifest.find_index(name)))
                .unwrap_or(self.index.min(manifest.find_lowest_video()))
        });
        (self.init, self.switch) = (Some((init_hash, manifest)), None);
        if let Some(index) = self.find_chosen_index(index) {
            self.switch_now(index);
        }
    }

    /// Changes to rendition `index` at once. The parts before its next keyframe become a gap.
    pub fn switch_now(&mut self, index: usize) {
        self.switch = None;
        if std::mem::replace(&mut self.index, index) != index {
            (self.needs_keyframe, self.needs_refetch) = (true, true);
        }
    }

    /// Returns the last rendition with video.
    pub fn find_lowest_video(&self) -> Option<usize> {
        self.manifest().map(|manifest| manifest.find_lowest_video())
    }

    /// Changes to rendition `index` without a gap, at the cost of one round trip.
    pub fn switch_at_keyframe(&mut self, index: usize) {
        let index = index.max(self.get_highest_index());
        self.switch = (index != self.index).then_some(Switch {
            index,
            overlaps_until: None,
        });
    }

    /// Downloads rendition `index` too, and changes to it at its first keyframe after `not_before`.
    pub fn start_overlap(&mut self, index: usize, not_before: Instant) {
        self.switch = Some(Switch {
            index,
            overlaps_until: Some(not_before),
        });
    }

    /// Returns whether a higher rendition is being downloaded beside the playing one.
    pub fn is_overlapping(&self) -> bool {
        self.switch
            .is_some_and(|switch| switch.overlaps_until.is_some())
    }

    /// Returns whether play has changed rendition, and has yet to reach a keyframe of the new one.
    pub fn needs_keyframe(&self) -> bool {
        self.needs_keyframe
    }

    /// Cancels a switch that the adaptation began. One that the choice requires stays.
    pub fn cancel_switch(&mut self) {
        self.switch = None;
        if let Some(index) = self.find_chosen_index(self.index) {
            self.switch_at_keyframe(index);
        }
    }

    /// Returns whether the parts that are held or on their way have become unplayable, once.
    pub fn take_refetch(&mut self) -> bool {
        std::mem::take(&mut self.needs_refetch)
    }

    /// Makes a pending switch if `part`, the next to play, allows it. Returns whether decoding can
    /// continue with `part`, provided that it [`Self::is_playable`].
    pub fn prepare_release(&mut self, now: Instant, part: &Part) -> bool {
        self.observe_part(part, true);
        let init_hash = part.header.init_hash;
        let previous_hash = match part.header.length {
            0 => None,
            _ => self.released_hash.replace(init_hash),
        };
        if part.header.rendition_count() == 0 {
            return true;
        }
        if !self.has_init(part) || self.manifest().is_none() {
            self.needs_keyframe = true;
            return false;
        }
        self.needs_keyframe |=
            previous_hash.is_some_and(|hash| hash != init_hash) && !self.requires_all();
        self.apply_switch(now, part);
        let is_keyframe = part.header.is_rendition_keyframe(self.index);
        self.needs_keyframe &= !(is_keyframe && self.is_playable(part));
        is_keyframe || !self.needs_keyframe
    }

    /// Makes a pending switch if `part`, the next to play, is a keyframe of the new rendition.
    pub fn apply_switch(&mut self, now: Instant, part: &Part) {
        let header = &part.header;
        self.is_audio_named &= Some(self.index) > self.find_lowest_video();
        if let Some(index) = self.find_substitute(header) {
            self.switch_now(index);
        } else if let Some(Switch {
            index,
            overlaps_until,
        }) = self.switch
            && self.is_switch_point(index, header)
            // The publisher may still send the earlier media of a late rendition.
            && (self.needs_keyframe || !self.is_late(header))
        {
            let is_held = part.renditions().contains(index);
            match overlaps_until {
                Some(time) if now < time || !is_held => {}
                Some(_) => (self.index, self.switch) = (index, None),
                None => self.switch_now(index),
            }
        }
    }

    fn is_switch_point(&self, index: usize, header: &SignedHeader) -> bool {
        header.is_rendition_keyframe(index)
            // During a long still picture, only the audio can start at a keyframe.
            && !self.manifest().is_some_and(|manifest| manifest.lacks_picture(index, header))
    }

    /// Returns whether the playing rendition has video, and no bytes in the part of `header`.
    fn is_late(&self, header: &SignedHeader) -> bool {
        Some(self.index) <= self.find_lowest_video() && header.has_empty_slice(self.index)
    }

    /// Returns whether the application gets only one rendition, and that is late in the part of `header`.
    pub fn is_only_rendition_late(&self, header: &SignedHeader) -> bool {
        self.is_late(header)
            && self.get_required_set(self.index) == RenditionSet::from_index(self.index)
    }

    /// Returns the video rendition at which an automatic choice ends the gap of an omitted one.
    fn find_substitute(&self, header: &SignedHeader) -> Option<usize> {
        let manifest = self.manifest().filter(|manifest| {
            self.needs_keyframe && self.is_auto() && manifest.is_omitted(self.index, header)
        })?;
        (self.get_highest_index()..=manifest.find_lowest_video())
            .rfind(|&index| self.is_switch_point(index, header))
    }

    /// Returns whether the publisher has left the playing rendition out of `part`, the next to play. Play
    /// then continues only at a keyframe.
    pub fn check_omission(&mut self, part: &Part) -> bool {
        let is_omitted =
            (self.manifest()).is_some_and(|manifest| manifest.is_omitted(self.index, &part.header));
        self.needs_keyframe |= is_omitted;
        is_omitted
    }

    /// Describes the rendition of `part` that plays.
    pub fn to_played(&self, part: &Part) -> Option<PlayedRendition> {
        Some(PlayedRendition {
            manifest: self.manifest().filter(|_| self.has_init(part))?.clone(),
            index: self.index,
        })
    }

    /// Returns the index for the choice, which is `auto_index` if that is left to the adaptation.
    fn find_chosen_index(&self, auto_index: usize) -> Option<usize> {
        let lowest_video = self.find_lowest_video()?;
        let auto_index = match self.is_audio_named {
            true => auto_index.min(lowest_video),
            false => auto_index,
        };
        Some(
            self.get_highest_index()
                .max(if self.is_auto() { auto_index } else { 0 }),
        )
    }
}
