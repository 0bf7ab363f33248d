//! A long look-up, of which the seats confirm one piece at a time.

mod readings;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use ridgeline_control::{Admission, Identity, Link, Listener};
use ridgeline_proof::Binding;
use ridgeline_proof::catalogue::{Cosignature, Cosignatures};
use ridgeline_proof::testing::{TestKey, operator, replica, seating};
use ridgeline_registry_client::{
    Answer, Confirmation, Finding, NameState, Query, Question, RegistryClient, Reply, Request,
};

use crate::group::{files, identity};

/// A sole seat that has every name, and whose signature is missing from every third confirmation.
struct FlakySeat {
    binding: Binding,
    look_ups: AtomicUsize,
    questions: AtomicUsize,
}

impl FlakySeat {
    async fn serve(self: Arc<Self>, mut link: Link) {
        while let Ok(Request::Query(query)) = link.recv().await {
            let _ = link.send(&Reply::Answered(self.answer(&query))).await;
        }
    }

    fn answer(&self, query: &Query) -> Answer {
        let states = |count| vec![NameState::Bound(self.binding.clone()); count];
        match query {
            Query::LookUp(names) => {
                self.look_ups.fetch_add(1, Relaxed);
                Answer::Names(states(names.len()))
            }
            Query::Confirm(question @ Question::States(names)) => {
                let finding = Finding::of(question, &states(names.len()));
                let mut signatures = Cosignatures(Vec::new());
                if self.questions.fetch_add(1, Relaxed) % 3 != 2 {
                    signatures.0.push(Cosignature::sign(identity(&replica(0)).secret(), &finding));
                }
                Answer::Confirmed(Confirmation {
                    finding,
                    seating: seating(0, 1, &[0]),
                    signatures,
                })
            }
            _ => Answer::Done,
        }
    }
}

#[tokio::test]
async fn a_piece_that_lacks_a_signature_does_not_start_the_look_up_again() {
    let bindings = files(&TestKey::new("studio", 0), &format!("/studio/{}", "n".repeat(800)), 200);
    let names = Vec::from_iter(bindings.iter().map(|binding| binding.name.clone()));
    let seat = FlakySeat { binding: bindings[0].clone(), look_ups: 0.into(), questions: 0.into() };
    let seat = Arc::new(seat);

    let metrics = &mut ridgeline_metrics::Registry::default();
    let anywhere = "127.0.0.1:0".parse().unwrap();
    let admission = Admission::members(|_| true);
    let listener = Listener::bind(anywhere, identity(&replica(0)), admission, metrics);
    let mut listener = listener.await.unwrap();
    let client = RegistryClient::new(Identity::operator(operator()), vec![listener.local_addr()]);
    let serving = seat.clone();
    tokio::spawn(async move {
        loop {
            tokio::spawn(serving.clone().serve(listener.accept().await));
        }
    });

    let states = client.with_seating(Some(seating(0, 1, &[0]))).look_up(&names).await.unwrap();
    assert_eq!((states.len(), seat.look_ups.load(Relaxed)), (names.len(), 1));
}
