package io.schemafence.repository.catalog;

import io.schemafence.protocol.input.InvalidInputException;
import java.time.ZoneId;
import java.util.List;
import java.util.stream.IntStream;

/**
 * How many backups to keep. The rules count backups and read no clock, so an outage of any length expires nothing.
 *
 * @param last the number of newest backups to keep; the newest is kept even if this is 0
 * @param hourly the number of hours, among those that have a backup, whose newest backup is kept
 * @param daily the same for days
 * @param weekly the same for weeks, which start on Monday
 * @param monthly the same for months
 * @param zone the time zone of those periods
 */
public record RetentionPolicy(int last, int hourly, int daily, int weekly, int monthly, ZoneId zone) {

    public RetentionPolicy {
        if (IntStream.of(last, hourly, daily, weekly, monthly).anyMatch(count -> count < 0)) {
            throw new InvalidInputException("last, hourly, daily, weekly and monthly must not be negative, but are "
                    + List.of(last, hourly, daily, weekly, monthly));
        }
    }

    /** Returns whether every count is 0. Such a policy keeps every backup. */
    public boolean isUnlimited() {
        return IntStream.of(last, hourly, daily, weekly, monthly).allMatch(count -> count == 0);
    }

    @Override
    public String toString() {
        return "last %d, hourly %d, daily %d, weekly %d, monthly %d in %s"
                .formatted(last, hourly, daily, weekly, monthly, zone);
    }
}
