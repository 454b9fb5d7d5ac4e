variable "endpoint" {}

provider "aws" {
  region                      = "us-east-1"
  s3_use_path_style           = true
  skip_credentials_validation = true
  skip_metadata_api_check     = true
  skip_requesting_account_id  = true
  endpoints {
    s3        = var.endpoint
    s3control = var.endpoint
  }
}

resource "aws_s3_bucket" "photos" {
  bucket        = "photos"
  force_destroy = true
  tags          = { team = "media", tier = "" }
}

resource "aws_s3_bucket_versioning" "photos" {
  bucket = aws_s3_bucket.photos.id
  versioning_configuration { status = "Enabled" }
}

resource "aws_s3_bucket_ownership_controls" "photos" {
  bucket = aws_s3_bucket.photos.id
  rule { object_ownership = "BucketOwnerPreferred" }
}

resource "aws_s3_bucket_public_access_block" "photos" {
  bucket              = aws_s3_bucket.photos.id
  block_public_policy = true
}

resource "aws_s3_bucket_acl" "photos" {
  bucket = aws_s3_bucket.photos.id
  acl    = "public-read"
}

resource "aws_s3_bucket_cors_configuration" "photos" {
  bucket = aws_s3_bucket.photos.id
  cors_rule {
    id              = "uploads"
    allowed_origins = ["https://example.test"]
    allowed_methods = ["PUT", "POST"]
    allowed_headers = ["Content-Type"]
    expose_headers  = ["ETag"]
    max_age_seconds = 600
  }
  cors_rule {
    allowed_origins = ["*"]
    allowed_methods = ["GET"]
  }
}

resource "aws_s3_bucket_policy" "photos" {
  bucket = aws_s3_bucket.photos.id
  policy = jsonencode({
    Version   = "2012-10-17"
    Statement = [{ Effect = "Deny", Principal = "*", Action = "s3:DeleteObject", Resource = "${aws_s3_bucket.photos.arn}/originals/*" }]
  })
}

resource "aws_s3_bucket_lifecycle_configuration" "photos" {
  bucket = aws_s3_bucket.photos.id
  rule {
    id     = "empty filter"
    status = "Enabled"
    filter {}
    expiration { expired_object_delete_marker = true }
    noncurrent_version_expiration {
      noncurrent_days           = 30
      newer_noncurrent_versions = 2
    }
  }
  rule {
    id     = "no filter"
    status = "Enabled"
    abort_incomplete_multipart_upload { days_after_initiation = 3 }
  }
  rule {
    id     = "prefix"
    status = "Disabled"
    filter { prefix = "exports/" }
    expiration { date = "2100-01-01T00:00:00Z" }
  }
  rule {
    id     = "empty prefix"
    status = "Enabled"
    filter { prefix = "" }
    expiration { expired_object_delete_marker = false }
    noncurrent_version_expiration { noncurrent_days = 90 }
  }
  rule {
    id     = "tag"
    status = "Enabled"
    filter {
      tag {
        key   = "state"
        value = "draft"
      }
    }
    expiration { days = 7 }
  }
  rule {
    id     = "size"
    status = "Enabled"
    filter { object_size_greater_than = 1000000000 }
    expiration { days = 7 }
  }
  rule {
    id     = "all predicates"
    status = "Enabled"
    filter {
      and {
        prefix                   = "previews/"
        tags                     = { state = "draft", kind = "preview" }
        object_size_greater_than = 100
        object_size_less_than    = 1000
      }
    }
    expiration { days = 1 }
  }
  rule {
    id     = "one predicate"
    status = "Enabled"
    filter {
      and { prefix = "logs/" }
    }
    expiration { days = 1 }
  }
  rule {
    id     = "tags alone"
    status = "Enabled"
    filter {
      and { tags = { state = "draft", kind = "log" } }
    }
    expiration { days = 1 }
  }
}

resource "aws_s3_object" "index" {
  bucket  = aws_s3_bucket_versioning.photos.bucket
  key     = "index.html"
  content = "content"
  tags    = { state = "published" }
}

resource "aws_s3_bucket" "logs" {
  bucket = "logs"
}

resource "aws_s3_bucket_lifecycle_configuration" "logs" {
  bucket                                 = aws_s3_bucket.logs.id
  transition_default_minimum_object_size = "varies_by_storage_class"
  rule {
    id     = "bare prefix"
    status = "Enabled"
    prefix = "access/"
    expiration { days = 30 }
  }
}
