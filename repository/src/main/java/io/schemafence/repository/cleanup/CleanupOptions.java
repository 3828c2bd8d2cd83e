package io.schemafence.repository.cleanup;

/**
 * How to run a cleanup.
 *
 * @param dryRun report what would be deleted, and change nothing
 * @param full examine every object, which also finds writes that landed after their backup was cleaned up. It is off by
 *     default because it reads every retained manifest, and because it happens anyway once per retention cycle. Turn it
 *     on to reclaim such objects at once. See journal/cleanup.md.
 */
public record CleanupOptions(boolean dryRun, boolean full) {
    public static final CleanupOptions DEFAULT = new CleanupOptions(false, false);
}
