//! Makes up a value of any type, by posing as a decoder that answers each request with the next
//! number.
//!
//! Every option is `Some`, and every list or map has one element.

use crate::SecretKey;
use postcard::{Error, Result};
use serde::de::{self, DeserializeOwned, DeserializeSeed, Expected, IntoDeserializer, Visitor};
use std::any::type_name;

/// The variant to take at each enum, in the order in which they are met. Past its end, the first is
/// taken.
pub type Plan = Vec<usize>;

type Names = &'static [&'static str];

/// Replaces a byte that a type refuses. Every type that bounds a byte, such as a gate's fan-in,
/// allows this one.
const MODEST_BYTE: u8 = 3;

/// What was met while one value was made.
#[derive(Default)]
pub struct Trace {
    pub choices: Vec<Choice>,
    pub orders: Vec<String>,
}

pub struct Choice {
    pub full_name: &'static str,
    pub name: &'static str,
    pub variants: Names,
    pub taken: usize,
}

pub fn sample<T: DeserializeOwned>(plan: &Plan) -> (T, Trace) {
    let mut modest = Vec::new();
    loop {
        let mut sampler = Sampler {
            plan,
            modest: &modest,
            last_byte: None,
            count: 0,
            trace: Trace::default(),
        };
        if let Ok(value) = T::deserialize(&mut sampler) {
            return (value, sampler.trace);
        }
        let Some(refused) = sampler.last_byte else {
            panic!(
                "a part of {} refuses made-up contents: pin a hand-made value instead",
                type_name::<T>()
            );
        };
        modest.push(refused);
    }
}

struct Sampler<'de> {
    plan: &'de Plan,
    /// The counts at which a byte is [`MODEST_BYTE`].
    modest: &'de [u32],
    /// The count at the latest byte that was not.
    last_byte: Option<u32>,
    count: u32,
    trace: Trace,
}

impl Sampler<'_> {
    fn next(&mut self) -> u32 {
        self.count += 1;
        self.count
    }

    fn note_order(&mut self, name: &str, parts: Names) {
        self.trace
            .orders
            .push(format!("{name}: {}", parts.join(" ")));
    }
}

/// Each width starts at its own base, so that the bytes show a change of width.
macro_rules! numbers {
    ($($method:ident $visit:ident $base:expr;)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
            let number = $base + i128::from(self.next());
            visitor.$visit(number as _)
        }
    )*};
}

impl<'de> de::Deserializer<'de> for &mut Sampler<'de> {
    type Error = Error;

    numbers! {
        deserialize_u16 visit_u16 1 << 8;
        deserialize_u32 visit_u32 1 << 16;
        deserialize_u64 visit_u64 1 << 32;
        deserialize_u128 visit_u128 1 << 64;
        deserialize_i32 visit_i32 -1 << 17;
        deserialize_i64 visit_i64 -1 << 33;
        deserialize_i128 visit_i128 -1 << 65;
        deserialize_f32 visit_f32 0;
        deserialize_f64 visit_f64 0;
    }

    serde::forward_to_deserialize_any!(i8 i16 char identifier ignored_any);

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value> {
        panic!("no sample can be made of {}", type_name::<V::Value>())
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_bool<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        visitor.visit_bool(self.next() % 2 == 1)
    }

    fn deserialize_u8<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        let count = self.next();
        if self.modest.contains(&count) {
            return visitor.visit_u8(MODEST_BYTE);
        }
        self.last_byte = Some(count);
        visitor.visit_u8(count as u8)
    }

    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        visitor.visit_string(format!("t{}", self.next()))
    }

    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        self.deserialize_str(visitor)
    }

    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        let byte = self.next() as u8;
        // An array says that it expects "32 bytes", for example.
        let expected = (&visitor as &dyn Expected).to_string();
        let length = expected
            .strip_suffix(" bytes")
            .and_then(|length| length.parse().ok());
        match length {
            // They may have to be a point of the curve.
            Some(32) => visitor.visit_bytes(&SecretKey::from_seed(&[byte; 32]).public().to_bytes()),
            Some(length) => visitor.visit_bytes(&vec![byte; length]),
            None => visitor.visit_bytes(&[0xb0, byte]),
        }
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        self.deserialize_bytes(visitor)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        visitor.visit_some(self)
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        visitor.visit_unit()
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value> {
        visitor.visit_unit()
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        self.deserialize_tuple(1, visitor)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        visitor.visit_map(Elements {
            sampler: self,
            left: 1,
        })
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value> {
        visitor.visit_seq(Elements {
            sampler: self,
            left: length,
        })
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        length: usize,
        visitor: V,
    ) -> Result<V::Value> {
        self.deserialize_tuple(length, visitor)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        name: &str,
        fields: Names,
        visitor: V,
    ) -> Result<V::Value> {
        self.note_order(name, fields);
        self.deserialize_tuple(fields.len(), visitor)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &'static str,
        variants: Names,
        visitor: V,
    ) -> Result<V::Value> {
        self.note_order(name, variants);
        let taken = self
            .plan
            .get(self.trace.choices.len())
            .copied()
            .unwrap_or(0);
        self.trace.choices.push(Choice {
            full_name: type_name::<V::Value>(),
            name,
            variants,
            taken,
        });
        visitor.visit_enum(Variant {
            sampler: self,
            name: format!("{name}::{}", variants[taken]),
            index: taken,
        })
    }
}

struct Elements<'a, 'de> {
    sampler: &'a mut Sampler<'de>,
    left: usize,
}

impl<'de> de::SeqAccess<'de> for Elements<'_, 'de> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        if self.left == 0 {
            return Ok(None);
        }
        self.left -= 1;
        seed.deserialize(&mut *self.sampler).map(Some)
    }
}

impl<'de> de::MapAccess<'de> for Elements<'_, 'de> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value> {
        seed.deserialize(&mut *self.sampler)
    }
}

struct Variant<'a, 'de> {
    sampler: &'a mut Sampler<'de>,
    name: String,
    index: usize,
}

impl<'de> de::EnumAccess<'de> for Variant<'_, 'de> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self)> {
        let tag = seed.deserialize(IntoDeserializer::<Error>::into_deserializer(self.index))?;
        Ok((tag, self))
    }
}

impl<'de> de::VariantAccess<'de> for Variant<'_, 'de> {
    type Error = Error;

    fn unit_variant(self) -> Result<()> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value> {
        seed.deserialize(&mut *self.sampler)
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value> {
        de::Deserializer::deserialize_tuple(self.sampler, length, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(self, fields: Names, visitor: V) -> Result<V::Value> {
        self.sampler.note_order(&self.name, fields);
        self.tuple_variant(fields.len(), visitor)
    }
}
