//! A row's offer in a sheet. One that is open to all takes no byte to say so.

use super::{Offer, Span};
use crate::network::NetworkName;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::borrow::Cow;

#[derive(Serialize, Deserialize)]
enum Encoded<'a> {
    Cancellation,
    Open(Fields<'a>),
    Private(Fields<'a>, Cow<'a, NetworkName>),
}

#[derive(Serialize, Deserialize)]
struct Fields<'a> {
    parameters: Cow<'a, [u64]>,
    span: Span,
    seen: u64,
    inputs: Cow<'a, [u8]>,
}

pub fn serialize<S: Serializer>(offer: &Option<Box<Offer>>, to: S) -> Result<S::Ok, S::Error> {
    let Some(offer) = offer else {
        return Encoded::Cancellation.serialize(to);
    };
    let fields = Fields {
        parameters: Cow::Borrowed(&offer.parameters),
        span: offer.span,
        seen: offer.seen,
        inputs: Cow::Borrowed(&offer.inputs),
    };
    match &offer.network {
        None => Encoded::Open(fields).serialize(to),
        Some(name) => Encoded::Private(fields, Cow::Borrowed(name)).serialize(to),
    }
}

pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Box<Offer>>, D::Error> {
    let (fields, network) = match Encoded::deserialize(from)? {
        Encoded::Cancellation => return Ok(None),
        Encoded::Open(fields) => (fields, None),
        Encoded::Private(fields, name) => (fields, Some(name.into_owned())),
    };
    Ok(Some(Box::new(Offer {
        parameters: fields.parameters.into_owned(),
        span: fields.span,
        network,
        seen: fields.seen,
        inputs: fields.inputs.into_owned(),
    })))
}
