//! Asking, before anything of a publish is sent, whether the registry's rules on secrecy allow it.

use ridgeline_proof::Name;
use ridgeline_proof::catalogue::Entry;
use serde::{Deserialize, Serialize};

use crate::{Error, Form, Log, Query, Refusal, RegistryClient, Secrecy, Span, Statement};

/// What the rules on secrecy need to know of a publish. It has no path of any file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Declaration {
    /// The release or the file.
    pub name: Name,
    /// Which of the two it is.
    pub form: Form,
    /// Who can read it.
    pub secrecy: Secrecy,
    /// See [`Statement::is_confirmed_public`].
    pub is_confirmed_public: bool,
    /// The channel that is then to point to it.
    pub channel: Option<Name>,
}

impl From<&Statement> for Declaration {
    fn from(statement: &Statement) -> Self {
        Self {
            name: statement.name.clone(),
            form: statement.form,
            secrecy: statement.secrecy,
            is_confirmed_public: statement.is_confirmed_public,
            channel: statement.channel.as_ref().map(|start| start.channel.clone()),
        }
    }
}

impl Declaration {
    /// Whether it is public, and nobody has said that this is meant.
    pub fn is_public_by_default(&self) -> bool {
        self.secrecy == Secrecy::Public && !self.is_confirmed_public
    }
}

impl RegistryClient {
    /// Fails as the publish's commit, or its channel's move, would for a reason of secrecy.
    pub async fn check_secrecy(
        &self,
        declared: &Declaration,
        allow_kind_change: bool,
    ) -> Result<(), Error> {
        let query = Query::CheckSecrecy { declared: declared.clone(), allow_kind_change };
        match self.query(query).await {
            Err(Error::Refused(Refusal::NotUpgraded)) => self.check_by_marks(declared).await,
            answer => answer.map(drop),
        }
    }

    /// A leader that has yet to be upgraded enforces nothing, so any secret of the publisher counts.
    async fn check_by_marks(&self, declared: &Declaration) -> Result<(), Error> {
        if !declared.is_public_by_default() {
            return Ok(());
        }
        let mut secret = None;
        let note = |_, entry: Entry| secret = entry.name().and_then(|mark| mark.folders().nth(1));
        let all = Span::Prefix(format!("/{}/", declared.name.publisher()));
        self.log(Log::Secrets, all, 0, note).await?;
        secret.map_or(Ok(()), |secret| Err(Refusal::FollowsSecret(secret).into()))
    }
}
