package io.schemafence.manager.backup;

/** The steps of an attempt whose ends are timed, each with what a node that has not ended it is doing. */
enum NodeStep {
    SNAPSHOT("taking its snapshot"),
    UPLOAD("uploading"),
    CHECK("reporting its truncations"),
    MANIFEST("uploading"),
    AUDIT("auditing its objects");

    final String activity;

    NodeStep(String activity) {
        this.activity = activity;
    }
}
