//! Asking, before anything of a publish is sent, whether the registry's rules on secrecy allow it.

use ridgeline_proof::Name;
use serde::{Deserialize, Serialize};

use crate::{Error, Form, Query, RegistryClient, Secrecy, Statement};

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
    /// Fails as the publish's commit, or its channel's move, would for a reason of secrecy. A leader
    /// of 0.3.1 cannot tell, so under one it always fails.
    pub async fn check_secrecy(
        &self,
        declared: &Declaration,
        allow_kind_change: bool,
    ) -> Result<(), Error> {
        let query = Query::CheckSecrecy { declared: declared.clone(), allow_kind_change };
        self.query(query).await.map(drop)
    }
}
