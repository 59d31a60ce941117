//! The dry runs of the takes that a show file makes possible.

use std::collections::BTreeSet;

use serde::Serialize;
use trackmesh_protocol::api::ChangeRequest;
use trackmesh_protocol::operation::Operation;

use crate::crew::connection::Connection;
use crate::crew::output::escape_controls;

/// Each scene takes one request with all operations of the change.
const MAX_SCENE_COUNT: usize = 100;

#[derive(Default, Serialize)]
pub(super) struct ScenePreviews {
    #[serde(skip_serializing_if = "Vec::is_empty")]
    overloaded_scenes: Vec<OverloadedScene>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    unchecked_scenes: Vec<String>,
    #[serde(skip)]
    error: Option<String>,
}

#[derive(Serialize)]
struct OverloadedScene {
    scene: String,
    shed_count: usize,
    downgraded_count: usize,
}

impl ScenePreviews {
    /// Previews `change` followed by a take, for each scene that exists after `change`.
    pub async fn fetch(
        connection: &Connection,
        session: &str,
        mut change: ChangeRequest,
    ) -> anyhow::Result<Self> {
        let manifest = connection.client.get_manifest(session).await?;
        let mut scenes = BTreeSet::from_iter(manifest.scenes.into_keys());
        for operation in &change.operations {
            match operation {
                Operation::SetScene { name, .. } => _ = scenes.insert(name.clone()),
                Operation::RemoveScene { name } => _ = scenes.remove(name),
                _ => {}
            }
        }
        let mut previews = Self::default();
        for (index, scene) in scenes.into_iter().enumerate() {
            if index >= MAX_SCENE_COUNT || previews.error.is_some() {
                previews.unchecked_scenes.push(scene);
                continue;
            }
            change.operations.push(Operation::TakeScene { name: scene.clone() });
            match connection.client.preview_change(session, &change).await {
                Ok(response) => {
                    let plan = response.plan.filter(|_| response.fits == Some(false));
                    previews.overloaded_scenes.extend(plan.map(|plan| OverloadedScene {
                        scene,
                        shed_count: plan.degradations.shed.len(),
                        downgraded_count: plan.degradations.downgraded.len(),
                    }));
                }
                Err(error) => {
                    previews.error = Some(format!("scene={scene:?} failed: {error}"));
                    previews.unchecked_scenes.push(scene);
                }
            }
            change.operations.pop();
        }
        Ok(previews)
    }

    /// Returns `None` if that is unknown, because not all scenes were checked.
    pub fn find_fit(&self) -> Option<bool> {
        let fits = self.overloaded_scenes.is_empty();
        (!fits || self.unchecked_scenes.is_empty()).then_some(fits)
    }

    pub fn format_lines(&self) -> String {
        let mut lines = Vec::from_iter(self.overloaded_scenes.iter().map(|entry| {
            let OverloadedScene { scene, shed_count, downgraded_count } = entry;
            format!("Scene {scene} does not fit: {shed_count} shed, {downgraded_count} downgraded.")
        }));
        if !self.unchecked_scenes.is_empty() {
            let limit = format!("the limit is {MAX_SCENE_COUNT}");
            lines.push(format!(
                "{} scenes were not checked ({}). Use `manifest take SCENE --dry-run` once they are saved.",
                self.unchecked_scenes.len(),
                self.error.as_ref().unwrap_or(&limit),
            ));
        }
        lines.iter().map(|line| format!("{}\n", escape_controls(line))).collect()
    }
}
