//! `diagnose`, and readers in the background.

use std::time::Duration;

use ridgeline_client::{Client, Config};

use crate::common::{Overlay, noise};

fn start() -> Overlay {
    let overlay = Overlay::start_with(|it| (it.registries, it.origins, it.cores) = (1, 1, 1));
    std::fs::create_dir(overlay.path("build")).unwrap();
    std::fs::write(overlay.path("build/a.txt"), "short").unwrap();
    std::fs::write(overlay.path("build/data.pak"), noise(1, 8 << 20)).unwrap();
    overlay.line("publish build /studio/1 --channel /studio/stable").succeeds();
    overlay
}

#[test]
fn it_times_each_transport_and_names_the_edges_that_are_down() {
    let mut overlay = start();
    overlay.line("diagnose /studio/none").fails_with(3);
    assert!(overlay.line("diagnose --dir absent").fails_with(1).contains("absent"));

    overlay.kill("edge-1").unwrap();
    let report = overlay.line("diagnose /studio/stable").succeeds();
    assert_eq!(report["sample"], "/studio/1/data.pak");
    assert!(report["findings"][0].as_str().unwrap().starts_with("No answer from edge-1"));
    let downloads = report["downloads"].as_array().unwrap();
    assert!(downloads.iter().map(|it| &it["via"]).eq(["any", "direct", "tcp", "http"].iter()));
    assert!(downloads.iter().all(|it| it["bytes_per_second"].as_f64() > Some(0.0)), "{report}");

    overlay.kill("edge-0").unwrap();
    assert!(overlay.line("diagnose /studio/stable --timeout 1").fails_with(5).contains("edge-0"));
}

#[test]
fn readers_in_the_background_keep_little_asked_for_and_one_that_is_put_aside_stops_no_other() {
    let overlay = start();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::new(Config::of(overlay.config()).unwrap()).unwrap();
        let file = client.open(&"/studio/1/data.pak".parse().unwrap()).await.unwrap();
        let mut aside = file.read(..).unwrap().in_background();
        aside.next().await.unwrap();
        // Any other reader has asked for 4 MiB by now.
        tokio::time::sleep(Duration::from_millis(500)).await;
        assert!((1..1 << 20).contains(&client.take_report().wire_bytes));

        let other = file.read(..100_000).unwrap().in_background();
        assert!(other.to_vec().await.unwrap() == noise(1, 8 << 20)[..100_000]);
        assert!(aside.to_vec().await.unwrap() == noise(1, 8 << 20)[16 << 10..]);
    });
}
