//! How a player turns decoded pictures into displayed ones (ISO/IEC 14496-12 sections 8.3.2 and 12.1.4).

/// The entries `a`, `b`, `c` and `d` of a track's matrix, in 16.16 fixed point: a rotation and a flip.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Orientation(pub [i32; 4]);

impl Default for Orientation {
    fn default() -> Self {
        Self([1 << 16, 0, 0, 1 << 16])
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Geometry {
    /// The width and height of a decoded picture.
    pub coded_size: (u16, u16),
    /// The relative width and height of one pixel, unless it is square.
    pub pixel_aspect: Option<(u32, u32)>,
    pub orientation: Orientation,
}

impl Geometry {
    /// Returns whether pictures of `other` are displayed with the same pixel aspect ratio, picture aspect
    /// ratio and orientation.
    pub fn has_same_shape(&self, other: &Self) -> bool {
        let multiply = |first: &Self, second: &Self| {
            u32::from(first.coded_size.0) * u32::from(second.coded_size.1)
        };
        multiply(self, other) == multiply(other, self)
            && (self.pixel_aspect, self.orientation) == (other.pixel_aspect, other.orientation)
    }
}

#[cfg(not(target_arch = "wasm32"))]
impl Geometry {
    /// Describes upright pictures. A `pixel_aspect` that gives no valid width counts as unspecified.
    pub fn new(coded_size: (u16, u16), pixel_aspect: Option<(u32, u32)>) -> Self {
        let is_valid =
            |&ratio: &(u32, u32)| ratio.0 != ratio.1 && scale_width(coded_size.0, ratio).is_some();
        Self {
            coded_size,
            pixel_aspect: pixel_aspect.filter(is_valid),
            orientation: Orientation::default(),
        }
    }

    /// Returns the size in square pixels, before the rotation.
    pub fn get_track_size(&self) -> (u16, u16) {
        let (width, height) = self.coded_size;
        let scaled = (self.pixel_aspect).and_then(|ratio| scale_width(width, ratio));
        (scaled.unwrap_or(width), height)
    }

    /// Returns the size in square pixels, after the rotation.
    pub fn get_display_size(&self) -> (u16, u16) {
        self.orientation.rotate_size(self.get_track_size())
    }
}

#[cfg(not(target_arch = "wasm32"))]
impl Orientation {
    /// Returns the orientation that applies the horizontal and vertical `flips`, and then
    /// `quarter_turn_count` anticlockwise quarter turns.
    pub fn from_turns(flips: [bool; 2], quarter_turn_count: u32) -> Self {
        let (cosine, sine) = [(1, 0), (0, 1), (-1, 0), (0, -1)][quarter_turn_count as usize % 4];
        let [x, y] = flips.map(|is_flipped| if is_flipped { -1 << 16 } else { 1 << 16 });
        Self([x * cosine, -x * sine, y * sine, y * cosine])
    }

    /// Swaps `width` and `height` if this is an odd number of quarter turns.
    pub fn rotate_size(self, (width, height): (u16, u16)) -> (u16, u16) {
        match self.0[0] {
            0 => (height, width),
            _ => (width, height),
        }
    }

    /// Returns the matrix that keeps a picture of `width` and `height` at the origin.
    pub fn to_matrix(self, (width, height): (u16, u16)) -> mp4_atom::Matrix {
        let [a, b, c, d] = self.0;
        let translate = |width_factor: i32, height_factor: i32| {
            (width_factor.min(0).saturating_mul(-i32::from(width)))
                .saturating_add(height_factor.min(0).saturating_mul(-i32::from(height)))
        };
        mp4_atom::Matrix {
            a,
            b,
            c,
            d,
            x: translate(a, c),
            y: translate(b, d),
            ..Default::default()
        }
    }
}

#[cfg(not(target_arch = "wasm32"))]
fn scale_width(width: u16, (numerator, denominator): (u32, u32)) -> Option<u16> {
    let product = u64::from(width) * u64::from(numerator) + u64::from(denominator / 2);
    let scaled = product.checked_div(denominator.into())?;
    scaled.try_into().ok().filter(|&scaled| scaled > 0)
}
