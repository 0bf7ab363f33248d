//! Well-formed requests that no honest client sends, from every kind of credential.

use fastrand::Rng;
use ridgeline_control::{Identity, Link, Purpose, dial};
use ridgeline_proof::testing::{TestKey, label, name, operator};
use ridgeline_proof::{Binding, Hash, Kind, Label, Member, Name, Standing, UploadId};
use ridgeline_registry_client::{
    Change, ChangeId, Commit, Declaration, Form, Log, Move, Query, Reply, Request, Secrecy, Span,
    UploadClaim, Usage,
};

use crate::group::{Group, UPLOAD, account, eventually, file, identity, key_identity, receipt};

/// Draws from few names and from numbers at the ends of their range, so that requests meet.
struct Odd(Rng);

impl Odd {
    fn of<T: Clone>(&mut self, choices: &[T]) -> T {
        self.0.choice(choices).unwrap().clone()
    }

    fn maybe<T>(&mut self, draw: impl FnOnce(&mut Self) -> T) -> Option<T> {
        self.0.bool().then(|| draw(self))
    }

    fn few<T>(&mut self, draw: impl Fn(&mut Self) -> T) -> Vec<T> {
        (0..self.of(&[0, 1, 1, 1, 1, 2, 3])).map(|_| draw(self)).collect()
    }

    fn number(&mut self) -> u64 {
        let small = self.0.u64(..200);
        self.of(&[0, 1, small, small, 1 << 32, i64::MAX as u64, u64::MAX - 1, u64::MAX])
    }

    fn publisher(&mut self) -> Label {
        label(self.of(&["studio", "studio", "studio", "studio", "other", "nobody"]))
    }

    fn name(&mut self) -> Name {
        let long = "x".repeat(250);
        let parts = ["a", "a", "f", "f", ".ridgeline", "dates", "secret", "delta-none", &long];
        let path = Vec::from_iter((0..self.0.u8(1..4)).map(|_| self.of(&parts)));
        name(&format!("/{}/{}", self.publisher(), path.join("/")))
    }

    fn text(&mut self) -> String {
        let start = self.of(&[String::new(), "/".into(), "/studio".into(), "/studio/".into()]);
        let start = self.maybe(Self::name).map_or(start, |it| it.to_string());
        start
            + &self
                .of(&["", "", "/", "//", "/../../other/", "\0", "\u{10ffff}"])
                .repeat(self.of(&[1, 1, 1, 3000]))
    }

    fn span(&mut self) -> Span {
        self.maybe(Self::name).map_or_else(|| Span::Prefix(self.text()), Span::One)
    }

    fn kind(&mut self) -> Kind {
        self.of(&[Kind::File, Kind::Release])
    }

    fn upload(&mut self) -> UploadId {
        UploadId([self.0.u8(2..6); 16])
    }

    fn query(&mut self) -> Query {
        let (span, after, since) = (self.span(), self.maybe(Self::name), self.number());
        let (log, channel) = (self.of(&[Log::Channels, Log::Retires, Log::Secrets]), self.name());
        let queries = [
            Query::LookUp(self.few(Self::name)),
            Query::CheckNames(self.few(Self::name)),
            Query::List { prefix: self.text(), after: after.clone() },
            Query::Expiries { prefix: self.text() },
            Query::Balance(self.publisher()),
            Query::Served { publisher: self.maybe(Self::publisher), since },
            Query::Incarnation,
            Query::CheckChannel {
                channel,
                release: self.name(),
                kind: self.kind(),
                allow_kind_change: self.0.bool(),
            },
            Query::CheckSecrecy {
                declared: Declaration {
                    name: self.name(),
                    form: self.of(&[Form::File, Form::Release]),
                    secrecy: self.of(&[Secrecy::Public, Secrecy::Secret]),
                    is_confirmed_public: self.0.bool(),
                    channel: self.maybe(Self::name),
                },
                allow_kind_change: self.0.bool(),
            },
            Query::LogSince {
                since,
                log,
                span: span.clone(),
                after: after.clone().zip(Some(self.number())),
            },
            Query::SurveyBetween { entries: since..self.number(), span, after },
        ];
        self.of(&queries)
    }

    fn change(&mut self) -> Change {
        let (channel, release, names) = (self.name(), self.name(), self.few(Self::name));
        let changes = [
            Change::Retire(names.clone()),
            Change::Restore(names.clone()),
            Change::Purge(names.clone()),
            Change::Free(names.clone()),
            Change::DeleteChannels(names),
            Change::EndHolds(self.few(Self::number)),
            Change::Abort(self.upload()),
            Change::AbortAll(self.publisher(), self.few(Self::upload)),
            Change::Incarnate(self.number()),
            Change::KeepChannel(channel.clone()),
            Change::SetExpiry(channel.clone(), self.maybe(Self::number)),
            Change::RepurposeChannel { channel: channel.clone(), release: release.clone() },
            Change::MoveChannelFrom(Move {
                channel,
                release,
                allow_kind_change: self.0.bool(),
                last_entry: self.maybe(Self::number),
                precedent: self.maybe(Self::number),
            }),
            Change::Claim(UploadClaim {
                upload: self.of(&[UPLOAD, UploadId([2; 16])]),
                folder: self.text(),
                content: Hash([self.0.u8(..2); 32]),
                names: self.number(),
                added: Usage { names: self.number(), bytes: self.number() },
                history_bytes: self.number(),
            }),
        ];
        self.of(&changes)
    }

    async fn commit(&mut self, group: &Group, key: &TestKey) -> Change {
        let bindings = self.few(|odd| {
            let model = file(key, "/studio/f/a", odd.of(&[b"a", b"a", b"b"]));
            let length = if odd.0.u8(..8) == 0 { odd.number() } else { 1 };
            Binding { name: odd.name(), kind: odd.kind(), length, ..model }
        });
        let mut challenge = group.operator().challenge().await.unwrap();
        challenge.clock = challenge.clock.wrapping_add(self.maybe(Self::number).unwrap_or(0));
        let receipts = ["origin-1", "origin-2"].map(|it| receipt(it, challenge, &bindings)).into();
        let commit = Commit { upload: UPLOAD, bindings, receipts };
        self.of(&[
            Change::Commit(commit.clone()),
            Change::Commit(commit.clone()),
            Change::SignAgain(commit),
        ])
    }
}

async fn ask(link: &mut Link, request: &Request) -> Reply {
    link.send(request).await.unwrap();
    Reply::receive(link).await.unwrap_or_else(|error| panic!("{error}: {request:?}"))
}

#[tokio::test]
async fn no_request_stops_a_replica_or_reaches_another_publishers_names() {
    let group = Group::start(1).await;
    group.operator().set_publisher(account("other", 1, u64::MAX)).await.unwrap();
    let other = group.grant("other", 0).await;
    let theirs = ["/other/a", "/other/f/a"].map(|it| file(&other, it, b"a"));
    group.commit(&other, &theirs).await.unwrap();
    let before = group.operator().list("/other/", None).await.unwrap().bindings;

    let (folder_key, revoked) = (TestKey::limited("/studio/f", 7), group.grant("studio", 8).await);
    group.operator().grant(folder_key.row.grant.clone()).await.unwrap();
    group.revoke(&revoked).await;
    let expelled = Member { standing: Standing::Expelled, serial: 9, ..group.member("origin-8") };
    group.operator().set_member(operator().sign(&expelled)).await.unwrap();
    let keys = [&group.key, &folder_key, &revoked, &TestKey::new("studio", 9)];
    let nodes = ["origin-0", "origin-8", "core-0", "edge-0", "registry-0"];
    let mut askers = Vec::from_iter(keys.map(key_identity));
    askers.extend(nodes.map(|id| identity(&group.member(id))));
    askers.push(Identity::operator(operator()));
    // The two valid keys, the origin and the operator.
    let admitted = [0, 1, keys.len(), askers.len() - 1];
    let (address, mut links) = (group.replica_record(0).addresses.publish.unwrap(), Vec::new());
    for asker in &askers {
        links.push(dial(asker, address, Purpose::Registry).await.unwrap());
    }

    let signers = Vec::from_iter(askers.iter().map(|asker| group.client(asker.clone())));
    let mut odd = Odd(Rng::with_seed(1));
    for number in 0..2000_u128 {
        let any = odd.0.usize(..askers.len());
        let who = odd.of(&[0, 0, 1, any]);
        let id = ChangeId(number.to_le_bytes());
        let request = match odd.0.u8(..4) {
            0 => Request::Change(id, odd.commit(&group, keys[who % keys.len()]).await),
            1 => Request::Query(odd.query()),
            _ => Request::Change(id, odd.change()),
        };
        let (text, is_operator) = (format!("{request:?}"), who == askers.len() - 1);
        if is_operator && matches!(request, Request::Change(..)) && text.contains("/other/") {
            continue;
        }
        // A long frame ends the link of a peer that is not in good standing.
        if text.len() > 3000 && !admitted.contains(&who) {
            continue;
        }
        let request = match request {
            Request::Change(id, change) => signers[who].request(id, change).await.unwrap(),
            query => query,
        };
        // The origin and the replica have the whole catalogue anyway.
        let may_read = [keys.len(), askers.len() - 2].contains(&who)
            && matches!(request, Request::Query(Query::List { .. } | Query::LookUp(_)));
        if let Reply::Answered(answer) = ask(&mut links[who], &request).await
            && !may_read
        {
            assert!(admitted.contains(&who), "{who}: {text}");
            assert!(is_operator || !format!("{answer:?}").contains("other"), "{text}");
        }
    }
    eventually(async || group.replica(0).health().ok()).await;
    assert_eq!(group.operator().list("/other/", None).await.unwrap().bindings, before);
    group.revoke(&group.key).await;
}
