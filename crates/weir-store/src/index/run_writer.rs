//! Writes memtables or older runs as one new run.

use std::io;
use std::sync::Arc;

use weir_format::codec::write_varint;

use super::merge::MergedEntries;
use super::page::{
    DataPageBuilder, FENCES_PER_PAGE, PAYLOAD_BYTES, compute_checksum, get_key_prefix, scale_key,
};
use super::run::Section;
use super::spill::{Spill, write_synced};
use super::{END_KEY, IndexDamage, Layers, Run, RunError, Table, bloom};
use crate::StoreError;
use crate::disk::{Access, Disk, DiskFile};

/// A run is synced in pieces of this size, so that the log's fsync never queues behind a long writeback.
const SYNC_INTERVAL_BYTES: usize = 1 << 20;

impl From<IndexDamage> for RunError {
    fn from(damage: IndexDamage) -> Self {
        Self::Input(damage)
    }
}

impl From<io::Error> for RunError {
    fn from(error: io::Error) -> Self {
        Self::Output(StoreError::from_io("write an index run", &error))
    }
}

/// Merges `layers` into the synced run `number`. The caller syncs the directory. The fences and the filter of a table
/// follow its data, and wait in temporary files if the input runs exceed `max_unspilled_input_bytes`.
pub(crate) fn write_run(
    disk: &dyn Disk,
    number: u64,
    layers: &Layers,
    max_unspilled_input_bytes: usize,
) -> Result<Run, RunError> {
    let name = Run::format_name(number);
    let input_bytes: u64 = layers.runs.iter().map(|run| run.get_size()).sum();
    let create_spill = || {
        if input_bytes > max_unspilled_input_bytes as u64 {
            // After a crash, the next open removes a file of this name.
            Spill::create_file(disk, &name)
        } else {
            Ok(Spill::default())
        }
    };
    let spills = [create_spill()?, create_spill()?];
    let writer = RunWriter {
        file: disk.create(&name)?,
        number,
        buffer: Vec::new(),
        offset: 0,
        page_count: 0,
    };
    let result = writer
        .write_tables(layers, spills)
        .and_then(|()| Ok(Run::open(disk, number, Access::Random)?));
    if result.is_err() {
        // If the removal fails too, the next open removes the file.
        let _ = disk.remove(&name);
    }
    result
}

struct RunWriter {
    file: Arc<dyn DiskFile>,
    number: u64,
    buffer: Vec<u8>,
    offset: u64,
    page_count: usize,
}

impl RunWriter {
    fn write_tables(mut self, layers: &Layers, mut spills: [Spill; 2]) -> Result<(), RunError> {
        let mut sections = Vec::new();
        for table in Table::ALL {
            self.write_table(layers, table, &mut spills)?
                .write_to(&mut sections);
        }
        let mut footer = Vec::new();
        write_varint(&mut footer, self.page_count as u64 + 1);
        footer.extend(sections);
        self.write_page(&footer)?;
        Ok(self.sync_buffer()?)
    }

    fn write_table(
        &mut self,
        layers: &Layers,
        table: Table,
        [fences, filter]: &mut [Spill; 2],
    ) -> Result<Section, RunError> {
        let bloom_block_count = if table.has_hash_keys() {
            bloom::get_block_count(layers.count_entries(table))
        } else {
            0
        };
        let mut section = Section {
            first_page: self.page_count,
            bloom_block_count,
            ..Section::default()
        };
        let mut block = [0; bloom::BLOCK_BYTES];
        let mut finish_blocks = |block: &mut [u8; bloom::BLOCK_BYTES], end_index: usize| {
            while filter.get_length() < end_index * bloom::BLOCK_BYTES {
                filter.append(&std::mem::replace(block, [0; bloom::BLOCK_BYTES]))?;
            }
            io::Result::Ok(())
        };
        let mut page = DataPageBuilder::default();
        for entry in MergedEntries::new(table, layers.open_sources(table, &[]..END_KEY)?)? {
            let entry = entry?;
            let entry @ (key, _) = entry.get_key_value();
            if !page.has_space_for(entry) {
                self.write_page(&page.take_payload())?;
            }
            if page.is_empty() {
                fences.append(&get_key_prefix(key).to_be_bytes())?;
            }
            page.push(entry);
            section.entry_count += 1;
            if bloom_block_count > 0 {
                finish_blocks(&mut block, scale_key(key, bloom_block_count))?;
                bloom::insert_key(&mut block, key);
            }
        }
        if !page.is_empty() {
            self.write_page(&page.take_payload())?;
        }
        section.data_page_count = self.page_count - section.first_page;
        finish_blocks(&mut block, bloom_block_count)?;
        fences.drain(FENCES_PER_PAGE * 8, |payload| self.write_page(payload))?;
        filter.drain(bloom::BLOCKS_PER_PAGE * bloom::BLOCK_BYTES, |payload| {
            self.write_page(payload)
        })?;
        Ok(section)
    }

    fn write_page(&mut self, payload: &[u8]) -> io::Result<()> {
        if self.buffer.len() >= SYNC_INTERVAL_BYTES {
            self.sync_buffer()?;
        }
        let start = self.buffer.len();
        self.buffer.extend_from_slice(payload);
        self.buffer.resize(start + PAYLOAD_BYTES, 0);
        let checksum = compute_checksum(self.number, self.page_count, &self.buffer[start..]);
        self.buffer.extend_from_slice(&checksum);
        self.page_count += 1;
        Ok(())
    }

    fn sync_buffer(&mut self) -> io::Result<()> {
        write_synced(&*self.file, &self.buffer, self.offset)?;
        self.offset += self.buffer.len() as u64;
        self.buffer.clear();
        Ok(())
    }
}
