//! The decoders of what replicas send and store, for fuzzing.

use openraft::EntryPayload;
use openraft::raft::AppendEntriesRequest;
use ridgeline_proof::catalogue::Cosignature;
use ridgeline_proof::testing::{TestKey, label, member, seating, secret};
use ridgeline_proof::{Binding, Hash, Label, Role, Signed, UploadId, codec};
use ridgeline_registry_client::{Change, ChangeId};

use super::ahead::Appended;
use super::memory::Sender;
use super::network::{Call, Envelope, FORMAT, Request};
use super::restarts::{Answer, Incarnations};
use super::startup::Progress;
use super::vouching::{Decision, Offer, Testimony};
use super::{LogEntry, Vote, seat};
use crate::certify::Endorsement;
use crate::copies::tail::Batch;
use crate::copies::{Digest, Milestone, Statement, message};
use crate::cosign::Subject;
use crate::state::{Action, Age, Encoded, Ledger, LedgerV1, Page, Proposal, Stored};

/// Valid Raft requests and replies, a log entry, a change and a ledger, encoded.
pub fn samples() -> Vec<Vec<u8>> {
    let (me, mut ledger) =
        (member("registry-0", Role::Registry, ([127, 0, 0, 1], 1).into()), Ledger::default());
    ledger.set_member(me.clone()).expect("the table is empty");
    seat(&mut ledger, &me.id, [me.clone()].into_iter());
    let bindings =
        vec![Binding::clone(&TestKey::new("studio", 0).sign_file("/studio/a", b"a").file)];
    let stored = Stored {
        publisher: label("studio"),
        upload: UploadId([1; 16]),
        bindings,
        origins: vec![label("origin-0")],
    };
    let proposal = Proposal {
        id: ChangeId([2; 16]),
        key: None,
        action: Action::CommitV1(stored),
        lengths_max: None,
    };
    let log_id = ledger.applied.clone().expect("just seated");
    let entry = LogEntry { log_id, payload: EntryPayload::Normal(Encoded::new(&proposal)) };
    let append = AppendEntriesRequest {
        vote: Vote::new_committed(1, me.id),
        prev_log_id: None,
        entries: vec![entry.clone()],
        leader_commit: None,
    };
    let mut known = Incarnations::new();
    let sender = Sender { incarnation: known.begin(&label("registry-0"), 7), known };
    let request = |call| {
        let (sender, request) = (sender.clone(), Request::Raft(0, call));
        codec::encode(&Envelope { format: FORMAT, sender, request })
    };
    let appended = Appended::from(Ok(Some(entry.log_id.clone())));
    let age = Age { seat: label("registry-0"), era: 0, seconds: 86_400, before: 900 };
    let seats = seating(0, 1, &[0]);
    let statement = Statement::of(&seats, &ledger.bulletin(Hash::ZERO), Digest::Log(Hash::ZERO));
    let signature = Cosignature::sign(&secret("registry-0"), &statement);
    let milestone = Milestone::new(seats, statement, vec![signature]);
    vec![
        request(Call::AppendShort(append.clone(), vec![Hash::ZERO])),
        request(Call::Append(append)),
        request(Call::Ahead(Encoded::new(&proposal))),
        codec::encode(&(&sender, Some(appended))),
        codec::encode(&(&sender, vec![label("registry-1")])),
        codec::encode(&Page::Sums(0, vec![((60, "studio".into(), "/studio/a".into()), (5, 1))])),
        codec::encode(&Page::Counted(vec![(("core-0".into(), 7), (3, 60))])),
        codec::encode(&entry),
        codec::encode(&proposal),
        codec::encode(&ledger),
        request(Call::Endorse(Box::new(ledger.bulletin(Hash::ZERO)))),
        codec::encode(&Envelope {
            format: FORMAT,
            sender: sender.clone(),
            request: Request::Seating(Some(seating(0, 1, &[0, 1, 2]))),
        }),
        request(Call::Cosign(Subject::Compaction { size: 900 })),
        request(Call::Cosign(Subject::Withdrawals { positions: 3..800, size: 900 })),
        request(Call::Cosign(Subject::Checkpoint { sequence: 900 })),
        request(Call::EndorseWithLog(Box::new(ledger.bulletin(Hash::ZERO)))),
        codec::encode(&message::Request::Entries(vec![entry.clone()])),
        codec::encode(&message::Request::Milestone(Box::new(milestone.clone()))),
        codec::encode(&message::Holdings { end: Some(milestone.position()), has_long_tail: true }),
        codec::encode(&message::Offer { milestone: milestone.clone(), is_whole: true }),
        codec::encode(&Batch { entries: vec![entry.clone()], milestone: milestone.clone() }),
        codec::encode(&message::Description {
            seating: Some(milestone.seating().clone()),
            end: Some(milestone),
            is_whole: true,
            counts: true,
            heard: Some(message::Heard { era: 1, sequence: 9, catalogue_size: 7 }),
            revocations: vec![TestKey::new("studio", 0).row],
        }),
        codec::encode(&message::Later {
            withdrawn: vec![(ridgeline_proof::testing::name("/studio/a"), true)],
            is_whole: true,
            tables: Some(ledger.tables.all_rows()),
        }),
        codec::encode(&message::Hearsay {
            heard: Some(message::Heard { era: 1, sequence: 9, catalogue_size: 7 }),
            seating: Some(seating(0, 1, &[0])),
            revoked: vec![TestKey::new("studio", 0).row.id],
            revocations: TestKey::new("studio", 0).revoked_row().revocation.into_iter().collect(),
        }),
        request(Call::Age(86_400)),
        request(Call::Offer(Offer::of(&ledger))),
        request(Call::Overdue(Box::new(Change::OfferSeating(seating(0, 1, &[0]))))),
        request(Call::Archive(vec![entry.clone()])),
        codec::encode(&Envelope {
            format: FORMAT,
            sender: sender.clone(),
            request: Request::Testimony(9),
        }),
        codec::encode(&(&sender, Testimony::Had(Hash::ZERO))),
        codec::encode(&(&sender, Decision::NotVouchedFor(Some(entry.log_id)))),
        codec::encode(&(&sender, secret("registry-0").sign(&age))),
    ]
}

/// Runs every decoder, and says whether any of them accepted the bytes.
pub fn read(bytes: &[u8]) -> bool {
    codec::decode::<Envelope<Request>>(bytes).is_ok()
        | codec::decode::<(Sender, Answer<Progress>)>(bytes).is_ok()
        | codec::decode::<(Sender, Option<Appended>)>(bytes).is_ok()
        | codec::decode::<(Sender, Vec<Label>)>(bytes).is_ok()
        | codec::decode::<(Sender, Option<i64>)>(bytes).is_ok()
        | codec::decode::<(Sender, Testimony)>(bytes).is_ok()
        | codec::decode::<(Sender, Decision)>(bytes).is_ok()
        | codec::decode::<(Sender, Signed<Age>)>(bytes)
            .is_ok_and(|(_, age)| age.peek_unverified().is_ok())
        | codec::decode::<(Sender, Option<Endorsement>)>(bytes).is_ok()
        | codec::decode::<message::Request>(bytes).is_ok()
        | codec::decode::<message::Holdings>(bytes).is_ok()
        | codec::decode::<message::Offer>(bytes).is_ok()
        | codec::decode::<message::Description>(bytes).is_ok()
        | codec::decode::<message::Later>(bytes).is_ok()
        | codec::decode::<message::Hearsay>(bytes).is_ok()
        | codec::decode::<Batch>(bytes).is_ok()
        | codec::decode::<Page>(bytes).is_ok()
        | codec::decode::<LogEntry>(bytes).is_ok()
        | codec::decode::<Proposal>(bytes).is_ok()
        | codec::decode::<LedgerV1>(bytes).is_ok()
        | codec::decode::<Ledger>(bytes).is_ok()
}
