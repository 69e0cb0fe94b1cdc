//! Generates values of any deserializable type, so that no message needs a generator of its own.

use std::collections::BTreeSet;

use gust_wire::Message;
use serde::Deserialize;
use serde::de::value::Error;
use serde::de::{
    DeserializeSeed, Deserializer, EnumAccess, IntoDeserializer, MapAccess, SeqAccess,
    VariantAccess, Visitor,
};

/// The length of keys and hashes, whose bytes are uniform.
const KEY_LENGTH: usize = 32;

/// Names of enums and their variants.
pub type VariantNames = BTreeSet<(&'static str, &'static str)>;

/// A random message, and the enum variants in it.
pub struct Sample {
    pub message: Message,
    pub variants: VariantNames,
}

/// A deserializer whose input is random.
pub struct Generator {
    rng: fastrand::Rng,
    is_in_key: bool,
    chosen_variants: VariantNames,
    /// Every variant of every enum that was reached.
    pub offered_variants: VariantNames,
}

impl Generator {
    pub fn new(seed: u64) -> Self {
        Self {
            rng: fastrand::Rng::with_seed(seed),
            is_in_key: false,
            chosen_variants: VariantNames::new(),
            offered_variants: VariantNames::new(),
        }
    }

    /// Repeats until every field passes the checks of its decoder.
    pub fn generate_sample(&mut self) -> Sample {
        loop {
            let result = Message::deserialize(&mut *self);
            let variants = std::mem::take(&mut self.chosen_variants);
            if let Ok(message) = result {
                return Sample { message, variants };
            }
        }
    }

    /// Returns a number of any magnitude up to `bit_count` bits, which covers each varint length.
    fn generate_number(&mut self, bit_count: u32) -> u64 {
        self.rng.u64(..) >> (u64::BITS - self.rng.u32(1..=bit_count))
    }
}

macro_rules! generate_numbers {
    ($($method:ident $visit:ident $number:ty),*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            visitor.$visit(self.generate_number(<$number>::BITS) as $number)
        }
    )*};
}

impl<'de> Deserializer<'de> for &mut Generator {
    type Error = Error;

    generate_numbers!(
        deserialize_u16 visit_u16 u16, deserialize_u32 visit_u32 u32, deserialize_u64 visit_u64 u64,
        deserialize_i16 visit_i16 i16, deserialize_i32 visit_i32 i32, deserialize_i64 visit_i64 i64
    );

    serde::forward_to_deserialize_any!(i8 f32 f64 char unit unit_struct identifier ignored_any);

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        panic!("cannot generate {}", &visitor as &dyn serde::de::Expected)
    }

    /// A single byte is usually a record version.
    fn deserialize_u8<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let byte = self.rng.u8(..);
        visitor.visit_u8(match byte {
            _ if self.is_in_key => byte,
            0..16 => self.rng.u8(..),
            16..48 => 2,
            _ => 1,
        })
    }

    fn deserialize_bool<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_bool(self.rng.bool())
    }

    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_string(format!("host-{}:1", self.rng.u16(..)))
    }

    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_str(visitor)
    }

    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let mut bytes = vec![0; self.rng.usize(..8)];
        self.rng.fill(&mut bytes);
        visitor.visit_byte_buf(bytes)
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_bytes(visitor)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        if self.rng.u8(..4) == 0 {
            visitor.visit_none()
        } else {
            visitor.visit_some(self)
        }
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let length = [0, 1, 1, 2][self.rng.usize(..4)];
        self.deserialize_tuple(length, visitor)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let remaining_count = self.rng.usize(1..3);
        visitor.visit_map(Elements {
            generator: self,
            remaining_count,
        })
    }

    fn deserialize_tuple<V: Visitor<'de>>(
        self,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.is_in_key = length >= KEY_LENGTH / 2;
        let result = visitor.visit_seq(Elements {
            generator: self,
            remaining_count: length,
        });
        self.is_in_key = false;
        result
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(length, visitor)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        fields: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(fields.len(), visitor)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &'static str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let variant = variants[self.rng.usize(..variants.len())];
        self.offered_variants
            .extend(variants.iter().map(|&variant| (name, variant)));
        self.chosen_variants.insert((name, variant));
        visitor.visit_enum(Variant {
            generator: self,
            name: variant,
        })
    }
}

struct Elements<'a> {
    generator: &'a mut Generator,
    remaining_count: usize,
}

impl<'de> SeqAccess<'de> for Elements<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        let Some(count) = self.remaining_count.checked_sub(1) else {
            return Ok(None);
        };
        self.remaining_count = count;
        seed.deserialize(&mut *self.generator).map(Some)
    }
}

impl<'de> MapAccess<'de> for Elements<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(&mut *self.generator)
    }
}

struct Variant<'a> {
    generator: &'a mut Generator,
    name: &'static str,
}

impl<'de, 'a> EnumAccess<'de> for Variant<'a> {
    type Error = Error;
    type Variant = &'a mut Generator;

    fn variant_seed<S: DeserializeSeed<'de>>(
        self,
        seed: S,
    ) -> Result<(S::Value, Self::Variant), Error> {
        Ok((
            seed.deserialize(self.name.into_deserializer())?,
            self.generator,
        ))
    }
}

impl<'de> VariantAccess<'de> for &mut Generator {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(length, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(fields.len(), visitor)
    }
}
