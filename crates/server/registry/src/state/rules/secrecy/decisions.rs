//! The decisions of the rules on secrecy. They read no state of their own.

use std::io;

use ridgeline_proof::Name;
use ridgeline_registry_client::{Form, Secrecy};

/// What a publisher has published, retired or not. A folder is given with its last slash.
pub(super) trait Past {
    /// The secret releases and files at any depth under a folder.
    fn secrets_under(&self, folder: &str) -> io::Result<Vec<Name>>;

    /// Whether anything at any depth under a folder was public.
    fn has_public_under(&self, folder: &str) -> io::Result<bool>;
}

/// The secret on whose account a public `name` must be confirmed, if its channel does not decide.
///
/// For a release, that is any secret of the publisher. A file goes by the nearest folder above it that
/// has been used, so that replays need no confirmation because a game elsewhere is secret.
pub(super) fn secret_before(name: &Name, form: Form, past: &impl Past) -> io::Result<Option<Name>> {
    if form == Form::Release {
        return Ok(past.secrets_under(&format!("/{}/", name.publisher()))?.pop());
    }
    let text = name.as_str();
    let folders = text.rmatch_indices('/').map(|(at, _)| &text[..=at]);
    for folder in folders.filter(|folder| *folder != "/") {
        let has_public = past.has_public_under(folder)?;
        if has_public && folder == folder_of(name) {
            return secret_beside(name, past);
        }
        let mut secrets = past.secrets_under(folder)?;
        if has_public || !secrets.is_empty() {
            return Ok(secrets.pop());
        }
    }
    Ok(None)
}

/// A secret in the very folder of `name`. A public file there must be confirmed, whatever its channel.
pub(super) fn secret_beside(name: &Name, past: &impl Past) -> io::Result<Option<Name>> {
    let folder = folder_of(name);
    Ok(past.secrets_under(folder)?.into_iter().rfind(|secret| folder_of(secret) == folder))
}

fn folder_of(name: &Name) -> &str {
    name.as_str().trim_end_matches(|letter| letter != '/')
}

/// What a channel's players must be able to use.
#[derive(Clone, Copy, Debug)]
pub(super) struct Shape {
    pub(super) secrecy: Secrecy,
    /// `None` for a secret that was published before version 0.4.
    pub(super) form: Option<Form>,
}

/// Whether the players of a channel may be unable to use what it moves to.
pub(super) fn is_change_of_kind(from: Shape, to: Shape) -> bool {
    let locks_out = from.secrecy == Secrecy::Public && to.secrecy == Secrecy::Secret;
    let changes_form = match (from.form, to.form) {
        (Some(from), Some(to)) => from != to,
        // A file in a game's place would empty the installs of old launchers.
        (None, Some(to)) => to == Form::File,
        // A rollback must stay possible.
        (_, None) => false,
    };
    locks_out || changes_form
}

#[cfg(test)]
mod tests {
    use ridgeline_proof::testing::name;

    use super::*;

    /// The secret names, and the public ones.
    struct Listed<'a>(&'a [&'a str], &'a [&'a str]);

    impl Past for Listed<'_> {
        fn secrets_under(&self, folder: &str) -> io::Result<Vec<Name>> {
            Ok(self
                .0
                .iter()
                .filter(|text| text.starts_with(folder))
                .map(|text| name(text))
                .collect())
        }

        fn has_public_under(&self, folder: &str) -> io::Result<bool> {
            Ok(self.1.iter().any(|text| text.starts_with(folder)))
        }
    }

    #[test]
    fn a_public_name_is_confirmed_where_a_secret_one_would_be_expected() {
        let past = Listed(&["/s/game/1", "/s/dlc/a/1"], &["/s/game/demo", "/s/replays/monday/1"]);
        for (new, form, needs_confirming) in [
            ("/s/game/2", Form::Release, true),
            ("/s/replays/pack", Form::Release, true),
            ("/other/game", Form::Release, false),
            ("/s/game/2.zip", Form::File, true),
            ("/s/game/new/2.zip", Form::File, true),
            ("/s/dlc/b.pak", Form::File, true),
            ("/s/dlc/b/1", Form::File, true),
            ("/s/new/1", Form::File, true),
            ("/s/replays/monday/2", Form::File, false),
            ("/s/replays/tuesday/1", Form::File, false),
            ("/s/news.txt", Form::File, false),
            ("/other/new/1", Form::File, false),
        ] {
            let secret = secret_before(&name(new), form, &past).unwrap();
            assert_eq!(secret.is_some(), needs_confirming, "{new}");
        }
    }

    #[test]
    fn a_channel_keeps_to_what_its_players_can_use() {
        let public = Shape { secrecy: Secrecy::Public, form: Some(Form::Release) };
        let secret = Shape { secrecy: Secrecy::Secret, ..public };
        let file = Shape { form: Some(Form::File), ..secret };
        let old = Shape { form: None, ..secret };
        for (from, to, is_change) in [
            (public, public, false),
            (public, secret, true),
            (public, old, true),
            (secret, public, false),
            (secret, secret, false),
            (secret, file, true),
            (secret, old, false),
            (file, file, false),
            (file, secret, true),
            (file, public, true),
            (old, secret, false),
            (old, file, true),
        ] {
            assert_eq!(is_change_of_kind(from, to), is_change, "{from:?} to {to:?}");
        }
    }
}
