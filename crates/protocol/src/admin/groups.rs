//! An operator's view of the groups, and the end of one by command.

use super::error::ChangeError;
use super::operator::Operator;
use crate::Fault;
use crate::base::timing::{PAUSE, RECONNECT};
use crate::council::{PATIENCE, within};
use crate::layout::GroupId;
use crate::map::groups::{Change, Closed, Closing, GroupRecord, Records};
use crate::map::{Command, Request, Troubles};

impl Operator<'_> {
    /// The groups that live.
    ///
    /// # Errors
    ///
    /// Fails if the wardens do not answer.
    pub async fn groups(&self) -> Result<Vec<GroupRecord>, ChangeError> {
        Ok(self.call::<Records>(&Request::Describe(None)).await?.groups)
    }

    /// What the wardens' leader needs an operator for.
    ///
    /// # Errors
    ///
    /// Fails if the wardens do not answer.
    pub async fn troubles(&self) -> Result<Troubles, ChangeError> {
        self.call(&Request::Troubles).await
    }

    /// The servers that we can use, and the wardens' leader cannot.
    ///
    /// # Errors
    ///
    /// Fails if the wardens do not answer.
    pub async fn unreached(&self) -> Result<Vec<usize>, ChangeError> {
        let mut servers: Vec<usize> = self.call(&Request::Unreached).await?;
        if !servers.is_empty() {
            let copies = self.read().await.copies;
            servers.retain(|at| copies.get(at).is_some_and(Result::is_ok));
        }
        Ok(servers)
    }

    /// The [`Troubles::wait`] of a leader that answers promptly.
    pub async fn awaited(&self) -> Option<String> {
        within(self.runtime, 2 * PATIENCE, self.troubles()).await?.ok()?.wait
    }

    /// Has the wardens rebuild their log from the servers, unless it is current, and remove the `lost` servers.
    /// The caller states that those servers' nodes are stopped. Gives what the wardens still need an operator for.
    ///
    /// # Errors
    ///
    /// Fails if the wardens do not answer, if any other server is silent, or if no server has a pool.
    pub async fn recover(&self, lost: &[usize]) -> Result<Troubles, ChangeError> {
        let reply: Result<Troubles, String> =
            self.call(&Request::Recover(lost.into(), self.file.into())).await?;
        reply.map_err(ChangeError::Refused)
    }

    /// Ends a [`Troubles::forgotten_loss`], so that later groups are whole.
    ///
    /// # Errors
    ///
    /// Fails if the wardens do not answer.
    pub async fn accept_loss(&self) -> Result<(), ChangeError> {
        self.commit(Command::Groups(Change::AcceptLoss)).await.map(drop)
    }

    /// Ends a group as a close does, and waits until its pages are back. It is harmless to repeat.
    ///
    /// # Errors
    ///
    /// Fails if the wardens do not answer. If their leader cannot use one of the group's servers, the
    /// group has ended all the same, and its pages there come back with that server.
    pub async fn end_group(&self, group: GroupId) -> Result<(), ChangeError> {
        let until = self.runtime.now() + PAUSE;
        let request = Request::Close(Closing { group, ..Closing::default() });
        loop {
            let Closed { working, silent } = self.call(&request).await?;
            match silent.first() {
                _ if !working.is_empty() => {}
                None => return Ok(()),
                Some(&server) if self.runtime.now() >= until => {
                    let address = self
                        .decided()
                        .await?
                        .route(server, self.file, self.added)
                        .unwrap_or_default()
                        .into();
                    let fault = Fault::Unreachable("the wardens' leader cannot use it".into());
                    return Err(ChangeError::Server { server, address, fault });
                }
                Some(_) => self.runtime.sleep_until(self.runtime.now() + RECONNECT).await,
            }
        }
    }
}
