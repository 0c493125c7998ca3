"""The documented alerts, on the series that the exporter gives around an outage."""

import pytest

from promises.alerts import find_firing_alerts


def format_scrape(rollback_epoch):
    return f'minitx_last_rollback_epoch{{node="0"}} {rollback_epoch}\n'


@pytest.mark.parametrize("outage_minutes, new_epoch, minutes_since_outage, is_expected", [
    (1, 7, 1, True), (6, 7, 1, True), (600, 7, 4, True), (3000, 7, 1, True),
    (6, 7, 10, False), (6, 3, 1, False), (600, 3, 1, False),
])
def test_rollback_alert_spans_an_outage(
    tmp_path, outage_minutes, new_epoch, minutes_since_outage, is_expected
):
    scrapes = ([format_scrape(3)] * 10 + [""] * outage_minutes
               + [format_scrape(new_epoch)] * minutes_since_outage)
    assert ("Work was rolled back" in find_firing_alerts(tmp_path, scrapes)) == is_expected
