package main

import (
	"time"

	"github.com/tristore/tristore/internal/placement"
)

// rebuildPlan has the duration of each rebuild, and its rate on the busiest direction between two sites.
type rebuildPlan struct {
	DriveRebuildSeconds        float64 `json:"drive_rebuild_seconds"`
	DriveInterSiteRate         float64 `json:"drive_inter_site_bytes_per_second"`
	ScenarioRebuildSeconds     float64 `json:"scenario_rebuild_seconds"`
	ScenarioInterSiteRate      float64 `json:"scenario_inter_site_bytes_per_second"`
	FailedDrivesRebuildSeconds float64 `json:"failed_drives_rebuild_seconds"`
	FailedDrivesInterSiteRate  float64 `json:"failed_drives_inter_site_bytes_per_second"`
	SiteRebuildSeconds         float64 `json:"site_rebuild_seconds"`
	SiteInterSiteRate          float64 `json:"site_inter_site_bytes_per_second"`
	RebuildDeadlineSeconds     float64 `json:"rebuild_deadline_seconds"`
	// DeadlineInterSiteRate rebuilds a site within rebuild_deadline.
	DeadlineInterSiteRate float64 `json:"deadline_inter_site_bytes_per_second"`
}

func newRebuildPlan(estimate placement.Estimate, deadline time.Duration) rebuildPlan {
	site := estimate.SiteRebuild
	return rebuildPlan{
		DriveRebuildSeconds: estimate.DriveRebuild.Seconds, DriveInterSiteRate: estimate.DriveRebuild.InterSiteBytesPerSecond,
		ScenarioRebuildSeconds: estimate.OutageRebuild.Seconds, ScenarioInterSiteRate: estimate.OutageRebuild.InterSiteBytesPerSecond,
		FailedDrivesRebuildSeconds: estimate.FailedDrivesRebuild.Seconds, FailedDrivesInterSiteRate: estimate.FailedDrivesRebuild.InterSiteBytesPerSecond,
		SiteRebuildSeconds: site.Seconds, SiteInterSiteRate: site.InterSiteBytesPerSecond,
		RebuildDeadlineSeconds: deadline.Seconds(), DeadlineInterSiteRate: site.InterSiteBytesPerSecond * site.Seconds / deadline.Seconds(),
	}
}

func (p rebuildPlan) addRebuildFields(fields table) {
	addRebuild := func(name string, seconds, interSiteRate float64) {
		fields.addField(name, "%s, with %.3g Gbit/s in each direction between sites", formatSeconds(seconds), interSiteRate*8/1e9)
	}
	addRebuild("  Rebuild", p.ScenarioRebuildSeconds, p.ScenarioInterSiteRate)
	addRebuild("  The same with all sites up", p.FailedDrivesRebuildSeconds, p.FailedDrivesInterSiteRate)
	addRebuild("Rebuild of one drive", p.DriveRebuildSeconds, p.DriveInterSiteRate)
	addRebuild("Rebuild of a site", p.SiteRebuildSeconds, p.SiteInterSiteRate)
	addRebuild("  Within rebuild_deadline", p.RebuildDeadlineSeconds, p.DeadlineInterSiteRate)
}
