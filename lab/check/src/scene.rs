//! What every client of one run shares: the record, the overlay's settings, and the names so far.

use std::collections::{BTreeSet, HashMap};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::Mutex;
use ridgeline_config::Config;
use ridgeline_control::Identity;
use ridgeline_proof::{Binding, KeyId, Label, Name, NameId, PublicKey};
use ridgeline_registry_client::{NameState, RegistryClient};

use crate::content::Content;
use crate::history::{Recorder, What};
use crate::judge::Promise;
use crate::limits::{ASK_PATIENCE, COMMAND_PATIENCE, READ_PATIENCE, RETRY};

/// A name that someone has tried to publish, or is about to.
#[derive(Clone, Debug)]
pub struct Title {
    pub name: Name,
    pub content: Content,
}

#[derive(Default)]
struct Ledger {
    publishers: Vec<Label>,
    names: HashMap<NameId, Name>,
    /// What players ask for while faults go on.
    listed: Vec<Title>,
    acked: Vec<Title>,
    retiring: BTreeSet<Name>,
    bindings: HashMap<(NameId, KeyId), (Binding, PublicKey)>,
}

pub struct Scene {
    pub recorder: Recorder,
    /// The operator's settings.
    pub config: Config,
    pub registry: RegistryClient,
    /// The `ridgeline` program.
    pub binary: PathBuf,
    /// The one that launchers run.
    pub launcher: PathBuf,
    /// How long a command may run.
    pub patience: Duration,
    /// A launcher's time-out.
    pub launcher_patience: Duration,
    /// How long a witness or an impostor waits for a node.
    pub ask_patience: Duration,
    /// The run's own folder.
    pub dir: PathBuf,
    /// The lab switches that every process of the run gets.
    pub planted: String,
    ledger: Mutex<Ledger>,
}

impl Scene {
    pub fn new(config: Config, binary: PathBuf, dir: PathBuf, planted: String) -> Result<Self> {
        let operator = Identity::operator(config.root_key()?);
        let registry = RegistryClient::new(operator, config.registries()?.to_vec());
        let (recorder, ledger) = (Recorder::start(), Mutex::default());
        let (launcher, patience, ask_patience) = (binary.clone(), COMMAND_PATIENCE, ASK_PATIENCE);
        Ok(Self {
            recorder,
            config,
            registry,
            binary,
            launcher,
            patience,
            launcher_patience: READ_PATIENCE,
            ask_patience,
            dir,
            planted,
            ledger,
        })
    }

    pub fn enrol(&self, publisher: &Label) {
        self.ledger.lock().publishers.push(publisher.clone());
    }

    /// The top folder of each publisher so far.
    pub fn publishers(&self) -> Vec<String> {
        self.ledger.lock().publishers.iter().map(|name| format!("/{name}")).collect()
    }

    pub fn listed(&self) -> Vec<Title> {
        self.ledger.lock().listed.clone()
    }

    /// Lets players ask for `title`, whether or not it exists yet.
    pub fn list(&self, title: &Title) {
        let mut ledger = self.ledger.lock();
        ledger.names.insert(title.name.id(), title.name.clone());
        ledger.listed.push(title.clone());
    }

    /// A listed title: half the time one of the newest, which no cache holds yet.
    pub fn pick(&self, random: &mut fastrand::Rng) -> Option<Title> {
        let listed = &self.ledger.lock().listed;
        let from = if random.bool() { listed.len().saturating_sub(3) } else { 0 };
        random.choice(&listed[from..]).cloned()
    }

    pub fn acknowledge(&self, title: &Title) {
        let mut ledger = self.ledger.lock();
        ledger.names.insert(title.name.id(), title.name.clone());
        if ledger.acked.iter().all(|known| known.name != title.name) {
            ledger.acked.push(title.clone());
        }
    }

    /// The owners' acknowledged titles, oldest first.
    pub fn acked(&self) -> Vec<Title> {
        self.ledger.lock().acked.clone()
    }

    /// Notes that a retire has begun, or that it has been acknowledged or refused.
    pub fn set_retiring(&self, name: &Name, is_undecided: bool) {
        let retiring = &mut self.ledger.lock().retiring;
        _ = if is_undecided { retiring.insert(name.clone()) } else { retiring.remove(name) };
    }

    /// The names whose retire may or may not take effect.
    pub fn retiring(&self) -> Vec<Name> {
        self.ledger.lock().retiring.iter().cloned().collect()
    }

    pub fn name_of(&self, id: &NameId) -> Option<Name> {
        self.ledger.lock().names.get(id).cloned()
    }

    /// Asks the registry, not a relay, what `name` is bound to. A failure leaves it unknown.
    pub async fn learn_binding(&self, name: &Name) -> Option<()> {
        let registry = self.registry.clone().with_patience(READ_PATIENCE);
        let state = registry.look_up(std::slice::from_ref(name)).await.ok()?.pop()?;
        let NameState::Bound(binding) = state else { return None };
        let signer = self.config.key_folder().ok()?.find(binding.key).ok()??.secret.public();
        self.ledger.lock().bindings.insert((name.id(), binding.key), (binding, signer));
        Some(())
    }

    /// The binding of a name under one key, and that key's public half.
    pub fn binding(&self, name: NameId, key: KeyId) -> Option<(Binding, PublicKey)> {
        self.ledger.lock().bindings.get(&(name, key)).cloned()
    }

    /// Records whether something that had to hold did.
    pub fn require(&self, promise: Promise, goal: &str, met: bool) {
        self.recorder.note(What::Demand { promise, goal: goal.to_owned(), met });
    }

    /// Repeats `attempt` until it succeeds, and records whether that was within `patience`.
    pub async fn demand<F: Future<Output = bool>>(
        &self,
        (promise, goal): (Promise, String),
        patience: Duration,
        attempt: impl FnMut() -> F,
    ) -> bool {
        let start = self.recorder.now();
        let met = persist(Instant::now() + patience, attempt).await;
        self.recorder.record(start, What::Demand { promise, goal, met });
        met
    }
}

/// Repeats `attempt` until it succeeds, or until one that began after `deadline` has failed.
pub async fn persist<F: Future<Output = bool>>(
    deadline: Instant,
    mut attempt: impl FnMut() -> F,
) -> bool {
    loop {
        let last = Instant::now() >= deadline;
        let met = attempt().await;
        if met || last {
            return met;
        }
        tokio::time::sleep(RETRY).await;
    }
}
