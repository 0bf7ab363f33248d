//! A studio that publishes nightlies, signs them again, and retires, restores and deletes them.

use std::net::SocketAddr;

use ridgeline_control::Identity;
use ridgeline_proof::testing::{TestKey, label, name, operator, secret};
use ridgeline_proof::{Binding, Name, Publisher, Receipt, UploadId};
use ridgeline_registry_client::{Commit, Error, Refusal, RegistryClient, Terms};
use tokio::time::sleep;

use crate::hosts::{millis, publisher_identity};

/// The origin whose receipts the studio makes for itself.
const ORIGIN: &str = "origin-0";
const NIGHTLIES: u32 = 24;

pub struct Studio {
    operator: RegistryClient,
    registry: SocketAddr,
    keys: u32,
}

impl Studio {
    pub fn new(registry: SocketAddr) -> Self {
        let operator = RegistryClient::new(Identity::operator(operator()), vec![registry]);
        Self { operator, registry, keys: 0 }
    }

    /// Leaves few of its names live.
    pub async fn work(mut self) -> Result<(), Error> {
        let (name, group) = (label("studio"), label("main"));
        let account = Publisher {
            name,
            group,
            quota_bytes: 1 << 40,
            quota_names: 1 << 20,
            serial: 1,
            paywall: None,
            spread: Vec::new(),
            pool: Default::default(),
            salt: None,
        };
        self.operator.set_publisher(operator().sign(&account)).await?;
        let (mut key, mut nightlies) = (self.new_key().await?, Vec::new());
        for number in 0..NIGHTLIES {
            nightlies.push(files(number));
            self.commit(&key, &nightlies[number as usize]).await?;
            let any =
                |nightlies: &[Vec<Name>]| nightlies[fastrand::usize(..nightlies.len())].clone();
            let mut some = any(&nightlies);
            some.retain(|_| fastrand::u8(..8) > 0);
            match fastrand::u8(..6) {
                0 => key = self.new_key().await?,
                1 => self.commit(&key, &some).await?,
                2 => self.operator.retire(&some).await?,
                3 => match self.operator.restore(&some).await {
                    Err(Error::Refused(Refusal::NotHeld(_))) => {}
                    restored => restored?,
                },
                _ => self.operator.purge(&some).await?,
            }
            if let Some(old) = nightlies.len().checked_sub(3) {
                let mut names = nightlies[old].clone();
                names.retain(|_| fastrand::u8(..100) > 0);
                self.operator.retire(&names).await?;
                names.retain(|_| fastrand::u8(..100) > 0);
                self.operator.purge(&names).await?;
            }
            sleep(millis(0..4000)).await;
        }
        Ok(())
    }

    async fn new_key(&mut self) -> Result<TestKey, Error> {
        self.keys += 1;
        let key = TestKey::new("studio", self.keys);
        self.operator.grant(key.row.grant.clone()).await.map(|()| key)
    }

    /// The registry never sees leaves, so all names can share one tree.
    async fn commit(&self, key: &TestKey, names: &[Name]) -> Result<(), Error> {
        let model = key.sign_file("/studio/model", b"bytes").file;
        let bind = |name: &Name| Binding { name: name.clone(), ..Binding::clone(&model) };
        let bindings: Vec<_> = names.iter().map(bind).collect();
        let client = RegistryClient::new(publisher_identity(key), vec![self.registry]);
        let upload = UploadId(fastrand::u128(..).to_le_bytes());
        let receipt = secret(ORIGIN).sign(&Receipt {
            weight: None,
            origin: label(ORIGIN),
            incarnation: 0,
            upload,
            challenge: client.challenge().await?,
            bindings: Receipt::hash_bindings(&bindings),
        });
        let terms = Terms { may_revive_purged: true, ..Terms::default() };
        client.publish(Commit { upload, bindings, receipts: vec![receipt] }, terms).await
    }
}

fn files(nightly: u32) -> Vec<Name> {
    (0..fastrand::u32(40..200)).map(|file| name(&format!("/studio/{nightly}/{file}"))).collect()
}
