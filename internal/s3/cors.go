package s3

import (
	"context"
	"net/http"
	"slices"
	"strconv"
	"strings"
)

func (r *request) getBucketCORS() error {
	if err := r.confirmBucket(); err != nil {
		return err
	}
	if len(r.bucket.CorsXml) == 0 {
		return errNoSuchCORS
	}
	return r.writeXMLBytes(http.StatusOK, r.bucket.CorsXml)
}

func (r *request) putBucketCORS() error {
	return r.readCheckedXML(maxConfigurationBytes, func(document []byte) error {
		if _, err := parseCORSRules(document); err != nil {
			return err
		}
		if _, err := parseXMLTree(document, "CORSConfiguration", corsSchema); err != nil {
			return err
		}
		return r.storeCORS(document, http.StatusOK)
	})
}

func (r *request) deleteBucketCORS() error { return r.storeCORS(nil, http.StatusNoContent) }

func (r *request) storeCORS(document []byte, status int) error {
	if err := r.confirmBucket(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.ctx, controlTimeout)
	defer cancel()
	if err := r.buckets.SetBucketCORS(ctx, r.bucket.Id, document); err != nil {
		return err
	}
	return r.writeEmpty(status)
}

func (r *request) handlePreflight() error {
	origin, method := r.getHeader("Origin"), r.getHeader("Access-Control-Request-Method")
	if origin == "" || method == "" {
		return errBadRequest.withMessage("OPTIONS requires the headers Origin and Access-Control-Request-Method.")
	}
	requestHeaders := strings.Join(r.http.Header["Access-Control-Request-Headers"], ",")
	var rule *corsRule
	err := r.checkWithFreshMap(func() error {
		if rule = findCORSRule(r.getCORSRules(), origin, method, requestHeaders); rule == nil {
			return errCORSForbidden
		}
		return nil
	})
	if err != nil {
		return err
	}
	r.setRuleHeaders(rule, origin)
	if requestHeaders != "" {
		r.setHeader("Access-Control-Allow-Headers", requestHeaders)
	}
	return r.writeEmpty(http.StatusOK)
}

// getCORSRules does not read r.clusterMap, which can change while sendKeepalive runs.
func (r *request) getCORSRules() []corsRule {
	return r.corsCache.getRules(r.source.Map().FindBucket(r.bucketName))
}

// setCORSHeaders applies the bucket's rules to any response, so that a browser can also read errors.
func (r *request) setCORSHeaders() {
	rules := r.getCORSRules()
	if len(rules) == 0 {
		return
	}
	// Vary is sent without an Origin too, or a cache would serve that response to a browser.
	r.setHeader("Vary", "Origin, Access-Control-Request-Headers, Access-Control-Request-Method")
	if origin := r.getHeader("Origin"); origin != "" {
		if rule := findCORSRule(rules, origin, r.http.Method, ""); rule != nil {
			r.setRuleHeaders(rule, origin)
		}
	}
}

func (r *request) setRuleHeaders(rule *corsRule, origin string) {
	if slices.Contains(rule.AllowedOrigins, "*") {
		r.setHeader("Access-Control-Allow-Origin", "*")
	} else {
		r.setHeader("Access-Control-Allow-Origin", origin)
		r.setHeader("Access-Control-Allow-Credentials", "true")
	}
	r.setHeader("Access-Control-Allow-Methods", strings.Join(rule.AllowedMethods, ", "))
	if len(rule.ExposeHeaders) > 0 {
		r.setHeader("Access-Control-Expose-Headers", strings.Join(rule.ExposeHeaders, ", "))
	}
	if rule.MaxAgeSeconds != nil {
		r.setHeader("Access-Control-Max-Age", strconv.FormatUint(uint64(*rule.MaxAgeSeconds), 10))
	}
}
