//! Ed25519 keys and signed records.

use std::cell::RefCell;
use std::fmt;
use std::marker::PhantomData;

use ed25519_dalek::{Signer, SigningKey, VerifyingKey};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::codec::{self, hex_array};
use crate::hash::Domain;
use crate::{Hash, Invalid, random_bytes};

const KEY_ID: Domain = Domain::new("ridgeline/1 key id");
const AGREED_KEY: Domain = Domain::new("ridgeline/1 agreed key");

hex_array! {
    /// An Ed25519 public key.
    PublicKey, 32
}

hex_array! {
    /// Half the hash of a [`PublicKey`].
    KeyId, 16
}

hex_array! {
    /// An Ed25519 signature.
    Signature, 64
}

impl PublicKey {
    /// The id that bindings, segments and commands use for this key.
    pub fn id(&self) -> KeyId {
        KeyId(KEY_ID.hash(&self.0).short())
    }

    /// Checks what [`SecretKey::sign_detached`] made.
    pub fn verify_detached<T: Record>(
        &self,
        record: &T,
        signature: &Signature,
    ) -> Result<(), Invalid> {
        self.verify(&message::<T>(&codec::encode(record)), signature)
    }

    pub(crate) fn verify(&self, message: &Hash, signature: &Signature) -> Result<(), Invalid> {
        let claim = Some((self.0, message.0, signature.0));
        let place = usize::from(signature.0[0]) % GOOD_SIGNATURES_KEPT;
        if GOOD_SIGNATURES.with_borrow(|good| good[place] == claim) {
            return Ok(());
        }
        let signature = ed25519_dalek::Signature::from_bytes(&signature.0);
        VerifyingKey::from_bytes(&self.0)
            .and_then(|key| key.verify_strict(&message.0, &signature))
            .map_err(|_| Invalid::BadSignature)?;
        GOOD_SIGNATURES.with_borrow_mut(|good| good[place] = claim);
        Ok(())
    }
}

const GOOD_SIGNATURES_KEPT: usize = 128;

/// A key, a message and a signature.
type Claim = ([u8; 32], [u8; 32], [u8; 64]);

thread_local! {
    /// Some that this thread has lately verified. Every bulletin comes with the same few records.
    static GOOD_SIGNATURES: RefCell<Vec<Option<Claim>>> = vec![None; GOOD_SIGNATURES_KEPT].into();
}

/// An Ed25519 private key. It has no `Serialize`, so it cannot slip into a message or a log.
#[derive(Clone)]
pub struct SecretKey(SigningKey);

impl SecretKey {
    /// Draws a new key.
    pub fn generate() -> Self {
        Self::from_seed(random_bytes())
    }

    /// The inverse of [`SecretKey::seed`].
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(SigningKey::from_bytes(&seed))
    }

    /// The secret bytes, for a key file.
    pub fn seed(&self) -> [u8; 32] {
        self.0.to_bytes()
    }

    /// The public half.
    pub fn public(&self) -> PublicKey {
        PublicKey(self.0.verifying_key().to_bytes())
    }

    /// The secret that only this key and the private half of `other` can work out, by X25519. `None` if
    /// `other` is no key. One pair may serve for both uses: <https://eprint.iacr.org/2021/509>.
    pub fn agree(&self, other: &PublicKey) -> Option<AgreedKey> {
        let point = VerifyingKey::from_bytes(&other.0).ok().filter(|key| !key.is_weak())?;
        let shared = point.to_montgomery().mul_clamped(self.0.to_scalar_bytes());
        let mut pair = [self.public().0, other.0];
        pair.sort_unstable();
        Some(AgreedKey(AGREED_KEY.hash(&[shared.0, pair[0], pair[1]].concat()).0))
    }

    /// Signs a record.
    pub fn sign<T: Record>(&self, record: &T) -> Signed<T> {
        let body = codec::encode(record);
        let signature = self.sign_hash(&message::<T>(&body));
        Signed { body, signature, record: PhantomData }
    }

    /// For a record that the verifier can put together itself.
    pub fn sign_detached<T: Record>(&self, record: &T) -> Signature {
        self.sign_hash(&message::<T>(&codec::encode(record)))
    }

    pub(crate) fn sign_hash(&self, message: &Hash) -> Signature {
        Signature(self.0.sign(&message.0).to_bytes())
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "SecretKey(for {})", self.public().id())
    }
}

/// What [`SecretKey::agree`] gives both sides.
#[derive(Clone)]
pub struct AgreedKey([u8; 32]);

impl AgreedKey {
    /// A code for `message` that nobody else can make.
    pub fn authenticate(&self, message: &[u8]) -> [u8; 16] {
        Hash::from(blake3::keyed_hash(&self.0, message)).short()
    }
}

impl fmt::Debug for AgreedKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("AgreedKey")
    }
}

/// Something that is signed. A signature over one kind of record never opens as another.
pub trait Record: Serialize + DeserializeOwned {
    /// Unique to the type and its format version, such as `ridgeline/1 grant`. At most 32 bytes.
    const DOMAIN: &'static str;
}

fn message<T: Record>(body: &[u8]) -> Hash {
    const { Domain::new(T::DOMAIN) }.hash(body)
}

/// A record's bytes as they were signed, and the signature.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Signed<T> {
    #[serde(with = "codec::hex_or_bytes")]
    body: Vec<u8>,
    signature: Signature,
    #[serde(skip)]
    record: PhantomData<fn() -> T>,
}

impl<T: Record> Signed<T> {
    /// Checks the signature over the bytes as received, then parses those bytes.
    pub fn open(&self, signer: &PublicKey) -> Result<T, Invalid> {
        self.check(signer)?;
        self.peek_unverified()
    }

    /// Checks the signature alone.
    pub fn check(&self, signer: &PublicKey) -> Result<(), Invalid> {
        signer.verify(&message::<T>(&self.body), &self.signature)
    }

    /// The same bytes, for a field that holds either kind of record. They open as only one.
    pub(crate) fn cast<U>(self) -> Signed<U> {
        Signed { body: self.body, signature: self.signature, record: PhantomData }
    }

    /// Bytes that nobody has signed as a whole, for a row of the table of keys that is no key.
    pub(crate) fn wrapping(body: Vec<u8>) -> Self {
        Self { body, signature: Signature([0; 64]), record: PhantomData }
    }

    /// The bytes, unchecked.
    pub(crate) fn body(&self) -> &[u8] {
        &self.body
    }

    /// Parses without checking: to learn who should have signed, or to read what was checked before.
    pub fn peek_unverified(&self) -> Result<T, Invalid> {
        codec::decode(&self.body)
    }
}
