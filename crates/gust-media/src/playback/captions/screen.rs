//! The display memories of a CEA-608 decoder (47 CFR 79.101). Colours and italics are ignored.

const ROW_COUNT: usize = 15;
const COLUMN_COUNT: usize = 32;
/// The empty pairs that may lie between a control code and its repetition.
const MAX_REPETITION_DISTANCE: u8 = 3;
/// The first of the two rows that each preamble address code names, by its first byte.
const PREAMBLE_ROWS: [usize; 8] = [10, 0, 2, 11, 13, 4, 6, 8];
/// The characters from 0x20 on.
const BASIC_CHARACTERS: &str = " !\"#$%&'()á+,-./0123456789:;<=>?@ABCDEFGHIJKLMNOPQRSTUVWXYZ[é]íóúabcdefghijklmnopqrstuvwxyzç÷Ññ█";
/// The 32 characters of each first byte from 0x11 on. A change of style takes the space of one.
const TWO_BYTE_CHARACTERS: &str = concat!(
    "                ®°½¿™¢£♪à èâêîôû",
    "ÁÉÓÚÜü‘¡*’—©℠•“”ÀÂÇÈÊËëÎÏïÔÙùÛ«»",
    "ÃãÍÌìÒòÕõ{}\\^_|~ÄäÖöß¥¤¦ÅåØø┌┐└┘",
);

/// A cell without a character is `EMPTY`.
type Memory = [[char; COLUMN_COUNT]; ROW_COUNT];

const EMPTY: char = '\0';
/// `Default` would compile to one store for each cell.
const EMPTY_MEMORY: Memory = [[EMPTY; COLUMN_COUNT]; ROW_COUNT];

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Mode {
    /// No caption has started.
    Ignoring,
    PopOn,
    PaintOn,
    /// With the number of rows.
    RollUp(usize),
}

#[derive(Debug)]
pub(super) struct Screen {
    displayed: Memory,
    hidden: Memory,
    mode: Mode,
    /// The characters belong to the text service, until a command resumes the captions.
    is_text_service: bool,
    row: usize,
    /// `COLUMN_COUNT` once the row is full.
    column: usize,
    /// The last control code addressed CC2.
    is_second_channel: bool,
    /// The previous pair, if it was a control code. Encoders send each twice.
    last_code: Option<[u8; 2]>,
    /// The empty pairs since the last other one.
    padding_count: u8,
}

impl Default for Screen {
    fn default() -> Self {
        Self {
            displayed: EMPTY_MEMORY,
            hidden: EMPTY_MEMORY,
            mode: Mode::Ignoring,
            is_text_service: false,
            row: 0,
            column: 0,
            is_second_channel: false,
            last_code: None,
            padding_count: 0,
        }
    }
}

impl Screen {
    /// Returns the rows that have text, each without its indentation.
    pub fn format_text(&self) -> String {
        let mut text = String::new();
        for row in &self.displayed {
            let Some(start) = row.iter().position(|&cell| cell != EMPTY) else {
                continue;
            };
            text.extend(row[start..].iter().map(|&cell| cell.max(' ')));
            text.truncate(text.trim_end_matches(' ').len());
            text.push('\n');
        }
        text.pop();
        text
    }

    /// Applies two bytes of the first field, which still have their parity bits.
    pub fn apply_pair(&mut self, pair: [u8; 2]) {
        let pair = pair.map(|byte| byte & 0x7f);
        self.padding_count = if pair == [0, 0] {
            self.padding_count.saturating_add(1)
        } else {
            0
        };
        self.last_code
            .take_if(|_| self.padding_count > MAX_REPETITION_DISTANCE);
        if pair == [0, 0] || self.last_code.take() == Some(pair) {
            return;
        }
        let is_code = matches!(pair[0], 0x10..0x20);
        if is_code {
            (self.last_code, self.is_second_channel) = (Some(pair), pair[0] & 8 != 0);
        }
        if self.is_second_channel || (self.is_text_service && !is_code) {
            return;
        }
        if is_code {
            return self.apply_code(pair[0], pair[1]);
        }
        for index in pair.into_iter().filter_map(|byte| byte.checked_sub(0x20)) {
            self.write_character(BASIC_CHARACTERS.chars().nth(index.into()));
        }
    }

    fn apply_code(&mut self, first: u8, second: u8) {
        match (first, second) {
            (0x14, 0x20 | 0x25..=0x27 | 0x29 | 0x2f) => self.is_text_service = false,
            (0x14, 0x2a | 0x2b) => self.is_text_service = true,
            // These erase the captions' memories in either service.
            (0x14, 0x2c | 0x2e) => {}
            _ if self.is_text_service => return,
            _ => {}
        }
        match (first, second) {
            (_, 0x40..) => {
                // Some encoders start their first caption without a command.
                if self.mode == Mode::Ignoring {
                    self.mode = Mode::PopOn;
                }
                let row = PREAMBLE_ROWS[usize::from(first & 7)] + usize::from(second >> 5 & 1);
                if let Mode::RollUp(_) = self.mode {
                    // The window moves with its base row.
                    (self.displayed).rotate_right((ROW_COUNT + row - self.row) % ROW_COUNT);
                }
                let indentation = (second & 0x0e) * 2 * (second >> 4 & 1);
                (self.row, self.column) = (row, indentation.into());
            }
            (0x11..=0x13, 0x20..) => {
                // An extended character replaces the basic one that older decoders show.
                self.column = self.column.saturating_sub((first > 0x11).into());
                let index = (first - 0x11) * 32 + second - 0x20;
                self.write_character(TWO_BYTE_CHARACTERS.chars().nth(index.into()));
            }
            (0x14, 0x20) => self.mode = Mode::PopOn,
            (0x14, 0x21) if self.column > 0 => {
                self.column -= 1;
                self.write_character(None);
                self.column -= usize::from(self.mode != Mode::Ignoring);
            }
            (0x14, 0x24) => {
                let column = self.column;
                if let Some(row) = self.find_row() {
                    row[column..].fill(EMPTY);
                }
            }
            (0x14, 0x25..=0x27) => {
                if !matches!(self.mode, Mode::RollUp(_)) {
                    (self.displayed, self.hidden) = (EMPTY_MEMORY, EMPTY_MEMORY);
                    (self.row, self.column) = (ROW_COUNT - 1, 0);
                }
                self.mode = Mode::RollUp(usize::from(second - 0x23));
            }
            (0x14, 0x29) => self.mode = Mode::PaintOn,
            (0x14, 0x2c) => self.displayed = EMPTY_MEMORY,
            (0x14, 0x2d) => self.roll_up(),
            (0x14, 0x2e) => self.hidden = EMPTY_MEMORY,
            (0x14, 0x2f) => {
                std::mem::swap(&mut self.displayed, &mut self.hidden);
                self.mode = Mode::PopOn;
            }
            (0x17, 0x21..=0x23) => {
                self.column = (self.column + usize::from(second & 3)).min(COLUMN_COUNT);
            }
            _ => {}
        }
    }

    fn roll_up(&mut self) {
        let Mode::RollUp(row_count) = self.mode else {
            return;
        };
        let previous = std::mem::replace(&mut self.displayed, EMPTY_MEMORY);
        let top = (self.row + 1).saturating_sub(row_count);
        self.displayed[top..self.row].copy_from_slice(&previous[top + 1..self.row + 1]);
        self.column = 0;
    }

    /// Returns the row that characters go to.
    fn find_row(&mut self) -> Option<&mut [char; COLUMN_COUNT]> {
        match self.mode {
            Mode::Ignoring => None,
            Mode::PopOn => Some(&mut self.hidden[self.row]),
            Mode::PaintOn | Mode::RollUp(_) => Some(&mut self.displayed[self.row]),
        }
    }

    fn write_character(&mut self, character: Option<char>) {
        let column = self.column.min(COLUMN_COUNT - 1);
        if let Some(row) = self.find_row() {
            row[column] = character.unwrap_or(EMPTY);
            self.column = column + 1;
        }
    }
}
