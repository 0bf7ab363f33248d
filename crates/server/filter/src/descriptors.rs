//! Passes open files to another process of the same user, over a Unix socket.

use std::io::{self, ErrorKind, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, recvmsg, sendmsg, sockopt,
};

const DESCRIPTORS_MAX: usize = 16;

/// Sends up to 16 descriptors, without waiting.
pub fn send(to: &impl AsFd, descriptors: &[BorrowedFd]) -> io::Result<()> {
    check_user(to)?;
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(DESCRIPTORS_MAX))];
    let mut sent = SendAncillaryBuffer::new(&mut space);
    sent.push(SendAncillaryMessage::ScmRights(descriptors));
    sendmsg(to, &[IoSlice::new(&[0])], &mut sent, SendFlags::NOSIGNAL | SendFlags::DONTWAIT)?;
    Ok(())
}

/// Takes what [`send`] sent. There are none if the other end has closed the socket.
pub fn receive(from: &impl AsFd) -> io::Result<Vec<OwnedFd>> {
    check_user(from)?;
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(DESCRIPTORS_MAX))];
    let mut received = RecvAncillaryBuffer::new(&mut space);
    recvmsg(from, &mut [IoSliceMut::new(&mut [0])], &mut received, RecvFlags::CMSG_CLOEXEC)?;
    Ok(match received.drain().next() {
        Some(RecvAncillaryMessage::ScmRights(descriptors)) => descriptors.collect(),
        _ => Vec::new(),
    })
}

/// Anyone can use an abstract name, and whoever has a node's descriptors can take its traffic.
pub fn check_user(peer: &impl AsFd) -> io::Result<()> {
    let is_same = sockopt::socket_peercred(peer)?.uid == rustix::process::geteuid();
    if is_same { Ok(()) } else { Err(ErrorKind::PermissionDenied.into()) }
}
