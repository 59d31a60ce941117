//! The heartbeats of pool machines. Every replica keeps them, so each can list the machines.

use trackmesh_director_core::{MachineReport, PoolMachines};
use trackmesh_protocol::control::ReplicaList;

use super::Driver;
use super::replica_messages::{DriverMessage, broadcast_message};

impl Driver {
    pub fn broadcast_machine_report(&self, report: MachineReport) {
        broadcast_message(&self.inner.consensus, &DriverMessage::MachineReport(report));
    }

    /// Returns the reports that have not expired.
    pub fn get_pool_machines(&self) -> PoolMachines {
        let mut machines = self.inner.pool_machines.lock();
        machines.remove_expired_reports(self.get_monotonic_time());
        machines.clone()
    }

    pub fn get_replica_list(&self) -> Option<ReplicaList> {
        self.inner.replica_lists.current.borrow().clone()
    }
}
