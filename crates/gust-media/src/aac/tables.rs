//! The Huffman codebooks (ISO/IEC 14496-3 annex 4.A) and scale factor bands (section 4.5.4) of AAC,
//! reduced to what decides the length of a frame.

/// A canonical Huffman code: shorter codewords precede longer ones.
pub(super) struct Codebook {
    /// The number of codewords of 1 bit, 2 bits and so on.
    pub length_counts: &'static [u8],
    /// One digit for each codeword in that order: the sign bits and the escape sequences that follow
    /// it. Omitted digits are 0.
    pub sign_counts: &'static [u8],
    pub escape_counts: &'static [u8],
}

pub(super) const SCALE_FACTOR_CODEBOOK: Codebook = Codebook {
    length_counts: &[1, 0, 1, 3, 2, 4, 3, 5, 4, 6, 6, 6, 5, 8, 4, 7, 3, 7, 46],
    sign_counts: b"",
    escape_counts: b"",
};

/// Codebooks 1 to 11.
pub(super) const SPECTRUM_CODEBOOKS: [Codebook; 11] = [
    Codebook {
        length_counts: &[1, 0, 0, 0, 8, 0, 24, 0, 24, 8, 16],
        sign_counts: b"",
        escape_counts: b"",
    },
    Codebook {
        length_counts: &[0, 0, 1, 1, 7, 24, 15, 19, 14],
        sign_counts: b"",
        escape_counts: b"",
    },
    Codebook {
        length_counts: &[1, 0, 0, 4, 2, 6, 3, 5, 15, 15, 8, 9, 3, 3, 5, 2],
        sign_counts: b"011112222232343311223232331221224334323244332333223243344233333344442233\
            434443233",
        escape_counts: b"",
    },
    Codebook {
        length_counts: &[0, 0, 0, 10, 6, 0, 9, 21, 8, 14, 11, 2],
        sign_counts: b"433331202222121144443333333333332222222222221111444444333333333433344422\
            222243333",
        escape_counts: b"",
    },
    Codebook {
        length_counts: &[1, 0, 0, 4, 4, 0, 4, 12, 12, 12, 18, 10, 4],
        sign_counts: b"",
        escape_counts: b"",
    },
    Codebook {
        length_counts: &[0, 0, 0, 9, 0, 16, 13, 8, 23, 8, 4],
        sign_counts: b"",
        escape_counts: b"",
    },
    Codebook {
        length_counts: &[1, 0, 2, 1, 0, 4, 5, 10, 14, 15, 8, 4],
        sign_counts: b"0112221122211222222221122212122222222211222222222222112222222222",
        escape_counts: b"",
    },
    Codebook {
        length_counts: &[0, 0, 1, 5, 7, 10, 14, 15, 8, 4],
        sign_counts: b"2212120112222222221122222222221212222222121222222222221212222112",
        escape_counts: b"",
    },
    Codebook {
        length_counts: &[1, 0, 2, 1, 0, 4, 3, 8, 11, 20, 31, 38, 32, 14, 4],
        sign_counts: b"011222112221122222222112222222121222222221222222221222122221222211222222\
            222222212221222222222222222222221221222222212222222222222221221222212222\
            2222222222222222222222222",
        escape_counts: b"",
    },
    Codebook {
        length_counts: &[0, 0, 0, 3, 8, 14, 17, 25, 31, 41, 22, 8],
        sign_counts: b"222211222221122220221122222222222212122222222222212122222222222222222212\
            222212222222222222222212122222221222222122222222222222222121212222222222\
            2222212122212221222222122",
        escape_counts: b"",
    },
    Codebook {
        length_counts: &[0, 0, 0, 2, 6, 7, 16, 59, 55, 95, 43, 6],
        sign_counts: b"022112222221212222222112222222222222222222222121222222222222222222222222\
            222222222212222221222222222222222222122222212222222222222212222222222212\
            222221212222222222222222222222222222221222222222222222222122222222222222\
            222222222222211222222222222222222222222221221212221222221122221221211211\
            2",
        escape_counts: b"002000000000000000000000000000000000001111101000101111000001100111001011\
            101001100001100000011001010000000100000000000000000000000000000000000010\
            000001",
    },
];

const LONG_48K: &[u8] = &[
    4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 8, 8, 8, 8, 8, 8, 8, 12, 12, 12, 12, 16, 16, 20, 20, 24, 24, 28,
    28, 32, 32, 32, 32, 32, 32, 32, 32, 32, 32, 32, 32, 32, 32, 32, 32, 32, 32, 32, 96,
];
const SHORT_48K: &[u8] = &[4, 4, 4, 4, 4, 8, 8, 8, 12, 12, 12, 16, 16, 16];
const LONG_32K: &[u8] = &[
    4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 8, 8, 8, 8, 8, 8, 8, 12, 12, 12, 12, 16, 16, 20, 20, 24, 24, 28,
    28, 32, 32, 32, 32, 32, 32, 32, 32, 32, 32, 32, 32, 32, 32, 32, 32, 32, 32, 32, 32, 32, 32,
];
const LONG_8K: &[u8] = &[
    12, 12, 12, 12, 12, 12, 12, 12, 12, 12, 12, 12, 12, 16, 16, 16, 16, 16, 16, 16, 20, 20, 20, 20,
    24, 24, 24, 28, 28, 32, 36, 36, 40, 44, 48, 52, 56, 60, 64, 80,
];
const SHORT_8K: &[u8] = &[4, 4, 4, 4, 4, 4, 4, 8, 8, 8, 8, 12, 16, 20, 20];
const LONG_16K: &[u8] = &[
    8, 8, 8, 8, 8, 8, 8, 8, 8, 8, 8, 12, 12, 12, 12, 12, 12, 12, 12, 12, 16, 16, 16, 16, 20, 20,
    20, 24, 24, 28, 28, 32, 36, 40, 40, 44, 48, 52, 56, 60, 64, 64, 64,
];
const SHORT_16K: &[u8] = &[4, 4, 4, 4, 4, 4, 4, 4, 8, 8, 12, 12, 16, 20, 20];
const LONG_24K: &[u8] = &[
    4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 8, 8, 8, 8, 8, 8, 8, 8, 8, 8, 12, 12, 12, 12, 16, 16, 16, 20,
    20, 24, 24, 28, 28, 32, 36, 36, 40, 44, 48, 52, 52, 64, 64, 64, 64, 64,
];
const SHORT_24K: &[u8] = &[4, 4, 4, 4, 4, 4, 4, 8, 8, 8, 12, 12, 16, 16, 20];
const LONG_64K: &[u8] = &[
    4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 8, 8, 8, 8, 12, 12, 12, 16, 16, 16, 20, 24, 24, 28,
    36, 40, 40, 40, 40, 40, 40, 40, 40, 40, 40, 40, 40, 40, 40, 40, 40, 40, 40,
];
const SHORT_64K: &[u8] = &[4, 4, 4, 4, 4, 4, 8, 8, 8, 16, 28, 36];
const LONG_96K: &[u8] = &[
    4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 8, 8, 8, 8, 8, 12, 12, 12, 12, 12, 16, 16, 24, 28,
    36, 44, 64, 64, 64, 64, 64, 64, 64, 64, 64, 64, 64,
];

/// Returns the coefficients in each band of a long and of a short window, in a frame of 1,024 samples.
pub(super) fn get_band_widths(sample_rate: u32) -> [&'static [u8]; 2] {
    match sample_rate {
        75_132.. => [LONG_96K, SHORT_64K],
        55_426.. => [LONG_64K, SHORT_64K],
        37_566.. => [LONG_48K, SHORT_48K],
        27_713.. => [LONG_32K, SHORT_48K],
        18_783.. => [LONG_24K, SHORT_24K],
        9_391.. => [LONG_16K, SHORT_16K],
        _ => [LONG_8K, SHORT_8K],
    }
}
