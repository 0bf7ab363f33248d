//! The one binary encoding of records and control messages: postcard, with no trailing bytes.

use std::fmt;
use std::marker::PhantomData;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};

use crate::Invalid;

/// Encodes a value.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    postcard::to_stdvec(value).expect("every Ridgeline type has a known length")
}

/// Decodes a value that fills `bytes` exactly.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, Invalid> {
    match postcard::take_from_bytes(bytes) {
        Ok((value, [])) => Ok(value),
        _ => Err(Invalid::Malformed),
    }
}

/// Reads a list, and gives up as soon as it is known to have more than `most` items. An item of a
/// byte or two can take fifty in memory, so a bound on the frame is not enough.
pub fn list_of_at_most<'de, T: Deserialize<'de>, D: Deserializer<'de>>(
    most: usize,
    from: D,
) -> Result<Vec<T>, D::Error> {
    struct List<T>(usize, PhantomData<T>);

    impl<'de, T: Deserialize<'de>> Visitor<'de> for List<T> {
        type Value = Vec<T>;

        fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
            write!(f, "a list of at most {} items", self.0)
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Vec<T>, A::Error> {
            let mut list = Vec::new();
            while let Some(item) = items.next_element()? {
                if list.len() + items.size_hint().unwrap_or(0) >= self.0 {
                    return Err(A::Error::invalid_length(self.0 + 1, &self));
                }
                list.push(item);
            }
            Ok(list)
        }
    }

    from.deserialize_seq(List(most, PhantomData))
}

/// [`list_of_at_most`] for `serde(deserialize_with)`.
pub fn at_most<'de, const MOST: usize, T: Deserialize<'de>, D: Deserializer<'de>>(
    from: D,
) -> Result<Vec<T>, D::Error> {
    list_of_at_most(MOST, from)
}

/// Reads an optional last field, for `serde(deserialize_with)`. A message without it simply ends
/// before it, so write it with `skip_serializing_if = "Option::is_none"`.
pub fn tail<'de, T: Deserialize<'de>, D: Deserializer<'de>>(
    from: D,
) -> Result<Option<T>, D::Error> {
    struct Tail<T>(PhantomData<T>);

    impl<'de, T: Deserialize<'de>> Visitor<'de> for Tail<T> {
        type Value = Option<T>;

        fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
            f.write_str("a last field, or nothing")
        }

        // Only the end of the input stands for none. Whatever follows a first byte must parse.
        fn visit_seq<A: SeqAccess<'de>>(self, mut tail: A) -> Result<Self::Value, A::Error> {
            match tail.next_element::<u8>() {
                Err(_) => Ok(None),
                Ok(Some(1)) => tail.next_element(),
                Ok(_) => Err(A::Error::custom("an unknown last field")),
            }
        }
    }

    from.deserialize_tuple(2, Tail(PhantomData))
}

/// A `serde(with)` adapter: hex in TOML and JSON, plain bytes on the wire.
pub mod hex_or_bytes {
    use std::fmt::Display;

    use serde::{Deserializer, Serializer};

    /// Writes the bytes.
    pub fn serialize<T: AsRef<[u8]>, S: Serializer>(bytes: &T, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() {
            hex::serialize(bytes, to)
        } else {
            to.serialize_bytes(bytes.as_ref())
        }
    }

    /// Reads the bytes.
    pub fn deserialize<'de, T, D>(from: D) -> Result<T, D::Error>
    where
        T: hex::FromHex<Error: Display> + serde_bytes::Deserialize<'de>,
        D: Deserializer<'de>,
    {
        if from.is_human_readable() {
            hex::deserialize(from)
        } else {
            serde_bytes::deserialize(from)
        }
    }
}

/// Declares a public array of bytes that prints and parses as hex.
macro_rules! hex_array {
    ($(#[$doc:meta])* $name:ident, $bytes:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(serde::Serialize, serde::Deserialize)]
        #[serde(transparent)]
        pub struct $name(#[serde(with = "crate::codec::hex_or_bytes")] pub [u8; $bytes]);

        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                f.pad(&hex::encode(self.0))
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                write!(f, "{}({self})", stringify!($name))
            }
        }

        impl std::str::FromStr for $name {
            type Err = String;

            fn from_str(text: &str) -> Result<Self, String> {
                hex::FromHex::from_hex(text)
                    .map(Self)
                    .map_err(|_| format!("expected {} hex digits", 2 * $bytes))
            }
        }
    };
}
pub(crate) use hex_array;
